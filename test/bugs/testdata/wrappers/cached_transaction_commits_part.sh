#!/bin/bash
# Trigger: with fsspec 2026.9, a transaction of simplecache:: catches an exception that has left a file's block.
# Expected (PY3): the file is unchanged, as in the control without a cache. Observed: the part replaces it.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../scripts/scripts.bash"
start_cluster --catalogs 1
run_python_case "the file is unchanged" <<'PYTHON'
filesystem.pipe("/scene", b"old")
wrapper = filesystem if is_control else fsspec.filesystem("simplecache", fs=filesystem, cache_storage="cache")
with contextlib.suppress(cowstore.AbortedError, FileNotFoundError), wrapper.transaction:
    with contextlib.suppress(KeyError), wrapper.open("/scene", "wb") as file:
        file.write(b"part")
        raise KeyError("frame")
if filesystem.cat("/scene") != b"old":
    report_bug("the partial content replaced the file")
PYTHON
