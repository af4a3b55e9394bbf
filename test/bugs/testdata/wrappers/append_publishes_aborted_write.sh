#!/bin/bash
# Trigger: with fsspec 2026.9, an append through simplecache:: follows an aborted transaction that wrote the file.
# Expected (PY3): the aborted bytes are never committed. Observed: they replace the content.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../scripts/scripts.bash"
start_cluster --catalogs 1
run_python_case "the aborted bytes are absent" <<'PYTHON'
filesystem.pipe("/log", b"old")
wrapper = fsspec.filesystem("simplecache", fs=filesystem, cache_storage="cache")
with contextlib.suppress(KeyError), wrapper.transaction:
    if not is_control:
        with wrapper.open("/log", "wb") as file:
            file.write(b"aborted")
    raise KeyError("frame")
with contextlib.suppress(FileExistsError), wrapper.open("/log", "ab") as file:
    file.write(b"+")
if b"aborted" in filesystem.cat("/log"):
    report_bug("the append committed the content of the aborted transaction")
PYTHON
