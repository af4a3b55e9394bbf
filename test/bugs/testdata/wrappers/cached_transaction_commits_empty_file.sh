#!/bin/bash
# Trigger: with fsspec 2026.9, a file is still open at the end of a transaction of simplecache::.
# Expected (PY2): the file has its old or its new content. Observed: it is empty.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../scripts/scripts.bash"
start_cluster --catalogs 1
run_python_case "the file is complete" <<'PYTHON'
filesystem.pipe("/scene", b"old")
wrapper = fsspec.filesystem("simplecache", fs=filesystem, cache_storage="cache")
with wrapper.transaction:
    file = wrapper.open("/scene", "wb")
    file.write(b"new")
    if is_control:
        file.close()
if filesystem.cat("/scene") == b"":
    report_bug("an empty version replaced the file")
PYTHON
