#!/bin/bash
# Trigger: a transaction of filecache:: appends to a file, moves it, and appends again. The control omits the last append.
# Expected (PY13): a new file with only the last append, or an error. Observed with fsspec 2026.9: it has the moved content too.
# PYTHON_BINARY selects an interpreter with another fsspec. With 2022.11 the append raises.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1 --set lease_ttl=5m
echo -n old | cowstore put - /log >/dev/null || report_setup_error "put failed"
"${PYTHON_BINARY:-/usr/bin/python3}" - "$is_control" <<'PYTHON' || report_setup_error "the Python program failed"
import contextlib, sys
import fsspec
from cowstore.filesystem import CowstoreFileSystem
cache = fsspec.filesystem("filecache", fs=CowstoreFileSystem(), cache_storage="cache")
with contextlib.suppress(FileExistsError, ValueError), cache.transaction:
    with cache.open("/log", "ab") as file:
        file.write(b"1")
    cache.mv("/log", "/moved")
    if sys.argv[1] != "true":
        with cache.open("/log", "ab") as file:
            file.write(b"2")
PYTHON
cowstore get /log log >/dev/null 2>&1 || report_pass "/log is absent"
[ "$(cat log)" != old12 ] || report_bug "the transaction committed old12 instead of 2"
report_pass "/log has $(cat log)"
