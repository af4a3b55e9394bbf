"""Helpers that the tests share."""

import contextlib
import json
import os
import pathlib
import socket
import subprocess
import time
from collections.abc import Callable

import cowstore

REPOSITORY = pathlib.Path(__file__).resolve().parents[2]
TIMEOUT_SECONDS = 60


def run_command(*command: str | pathlib.Path, directory: pathlib.Path | None = None) -> str:
    return subprocess.run(command, cwd=directory, check=True, stdout=subprocess.PIPE, text=True).stdout


def bind_socket(reservation: socket.socket, address: str) -> bool:
    """Return False while another process is checking whether `address` is free."""
    host, port = address.split(":")
    with contextlib.suppress(OSError):
        reservation.bind((host, int(port)))
        return True
    return False


class Cluster:
    def __init__(self, directory: pathlib.Path) -> None:
        self._directory = directory

    def run_dev_command(self, *arguments: str) -> str:
        return run_command(os.environ["COWSTORE_BINARY"], "dev", *arguments, "--dir", self._directory)

    def reserve_addresses(self) -> list[int]:
        """Return the descriptors of UDP sockets that keep other clusters from allocating a stopped node's ports."""
        descriptors = []
        for node in json.loads(self.run_dev_command("ls", "--json")):
            for address in node["address"], node["metrics_address"]:
                reservation = socket.socket(type=socket.SOCK_DGRAM)
                wait_until(lambda: bind_socket(reservation, address))
                descriptors.append(reservation.detach())
        return descriptors

    def stop_catalogs(self) -> None:
        for node in json.loads(self.run_dev_command("ls", "--json")):
            if node["role"] == "catalog":
                self.run_dev_command("stop", node["name"])


def write_file(client: cowstore.Client, path: str, content: bytes) -> cowstore.FileInfo:
    with client.open(path, "wb") as file:
        file.write(content)
    assert file.committed is not None
    return file.committed


def read_file(client: cowstore.Client, path: str, version: int | None = None) -> bytes:
    with client.open(path, "rb", version=version) as file:
        return file.read()


def get_bridge_pid(client: cowstore.Client) -> int:
    return client._launcher.get_bridge().pid


def list_thread_states(pid: int) -> set[str]:
    """Return the state letters of proc(5), which are empty for a process that has been reaped."""
    try:
        return {(task / "stat").read_text().split()[2] for task in pathlib.Path(f"/proc/{pid}/task").iterdir()}
    except (FileNotFoundError, ProcessLookupError):
        return set()


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"the condition is still false after {TIMEOUT_SECONDS} s"
        time.sleep(0.01)
