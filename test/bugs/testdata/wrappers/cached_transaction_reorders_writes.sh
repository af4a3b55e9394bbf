#!/bin/bash
# Trigger: with fsspec 2026.9, a transaction of simplecache:: writes a file and moves it. The control has no cache.
# Expected (PY13): only the destination exists, with the new content. Observed: it has the old content.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../scripts/scripts.bash"
start_cluster --catalogs 1
run_python_case "the new content has moved" <<'PYTHON'
filesystem.pipe("/draft", b"old")
wrapper = filesystem if is_control else fsspec.filesystem("simplecache", fs=filesystem, cache_storage="cache")
with wrapper.transaction:
    with wrapper.open("/draft", "wb") as file:
        file.write(b"new")
    wrapper.mv("/draft", "/final")
if filesystem.cat("/final") != b"new" or filesystem.exists("/draft"):
    report_bug("the move was applied before the write")
PYTHON
