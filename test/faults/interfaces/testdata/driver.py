"""Reads "OPERATION PATH" lines, copies between PATH and the local file argv[1], and answers "OUTCOME DETAIL"."""

import pathlib
import sys

import cowstore


def resolve_outcome(client, transaction_id):
    while True:
        try:
            return client.resolve(transaction_id)
        except cowstore.OutcomeUnknownError:
            continue


def write_file(client, path, local_path):
    try:
        with client.open(path, "wb") as file:
            file.write(local_path.read_bytes())
    except cowstore.OutcomeUnknownError as error:
        resolve_outcome(client, error.transaction_id)


def read_file(client, path, local_path):
    with client.open(path, "rb") as file:
        local_path.write_bytes(file.read())


with cowstore.Client(timeout=float(sys.argv[2])) as client:
    for line in sys.stdin:
        operation, path = line.split()
        try:
            {"write": write_file, "read": read_file}[operation](client, path, pathlib.Path(sys.argv[1]))
            print("succeeded", flush=True)
        except (cowstore.ConflictError, cowstore.RefusedError) as error:
            print("refused", repr(error), flush=True)
        except cowstore.Error as error:
            print("undocumented", repr(error), flush=True)
