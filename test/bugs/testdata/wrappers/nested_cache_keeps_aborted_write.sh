#!/bin/bash
# Trigger: with a recent fsspec, a transaction of a DirFileSystem over simplecache:: writes a file and aborts.
# Expected (PY13): a read returns the committed content, as through the cache alone. Observed: the aborted one.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../scripts/scripts.bash"
start_cluster --catalogs 1
run_python_case "the read returned the committed content" <<'PYTHON'
from fsspec.implementations.dirfs import DirFileSystem

filesystem.pipe("/show/log", b"old")
cache = fsspec.filesystem("simplecache", fs=filesystem, cache_storage="cache")
wrapper, path = (cache, "/show/log") if is_control else (DirFileSystem("/show", cache), "log")
with contextlib.suppress(KeyError), wrapper.transaction:
    with wrapper.open(path, "wb") as file:
        file.write(b"aborted")
    raise KeyError("frame")
if wrapper.open(path).read() != b"old":
    report_bug("the read returned the content of the aborted transaction")
PYTHON
