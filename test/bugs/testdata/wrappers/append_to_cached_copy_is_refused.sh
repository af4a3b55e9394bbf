#!/bin/bash
# Trigger: with fsspec 2023.12 to 2025.3, simplecache:: appends to a file that it has read. The control has no cache.
# Expected (U8): the append commits, as with v0.2.0. Observed: FileExistsError.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../scripts/scripts.bash"
start_cluster --catalogs 1
run_python_case "no valid append was refused" <<'PYTHON'
filesystem.pipe("/log", b"old")
wrapper = filesystem if is_control else fsspec.filesystem("simplecache", fs=filesystem, cache_storage="cache")
wrapper.open("/log").close()
try:
    with wrapper.open("/log", "ab") as file:
        offset = file.tell()
        file.write(b"+")
except FileExistsError:
    if offset == len(b"old"):
        report_bug("an append to a complete cached copy raised FileExistsError")
PYTHON
