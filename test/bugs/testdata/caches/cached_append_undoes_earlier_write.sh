#!/bin/bash
# Trigger: a transaction of filecache:: replaces a file, and then appends to it. The control has no transaction.
# Expected (PY13): both changes, or an error. Observed with fsspec 2026.9: the append extends the replaced content.
# PYTHON_BINARY selects an interpreter with another fsspec. With 2022.11 the append raises.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1 --set lease_ttl=5m
echo -n old | cowstore put - /log >/dev/null || report_setup_error "put failed"
"${PYTHON_BINARY:-/usr/bin/python3}" - "$is_control" <<'PYTHON' || report_setup_error "the Python program failed"
import contextlib, sys
import fsspec
from cowstore.filesystem import CowstoreFileSystem
cache = fsspec.filesystem("filecache", fs=CowstoreFileSystem(), cache_storage="cache")
with contextlib.suppress(FileExistsError), contextlib.nullcontext() if sys.argv[1] == "true" else cache.transaction:
    cache.pipe("/log", b"new")
    with cache.open("/log", "ab") as file:
        file.write(b"+")
PYTHON
cowstore get /log log >/dev/null || report_setup_error "get failed"
[ "$(cat log)" != old+ ] || report_bug "the transaction committed old+ instead of new+"
report_pass "/log has $(cat log)"
