#!/bin/bash
# Trigger: another client renames the source during fsspec's recursive copy.
# Expected (PY14): a complete copy, or an exception. Observed: copy returns normally, and omits the remaining directories.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/scripts.bash"
start_cluster --catalogs 1
run_python_case "the copy is complete or has raised" <<'PYTHON'
import threading, time

SHOT_COUNT = 100

def rename_source():
    with cowstore.Client() as other:
        other.stat("/show")
        is_connected.set()
        while not other.exists("/backup"):
            time.sleep(0.005)
        if not is_control:
            other.rename("/show", "/renamed")

with client.begin() as transaction:
    for index in range(SHOT_COUNT):
        transaction.open(f"/show/shot{index}/scene", "wb").close()
is_connected = threading.Event()
thread = threading.Thread(target=rename_source, daemon=True)
thread.start()
is_connected.wait()
with contextlib.suppress(FileNotFoundError):
    filesystem.copy("/show", "/backup", recursive=True)
    thread.join()
    if (file_count := len(filesystem.find("/backup"))) != SHOT_COUNT:
        report_bug(f"copy returned normally with {file_count} of {SHOT_COUNT} files")
PYTHON
