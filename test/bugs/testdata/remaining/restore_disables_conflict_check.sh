#!/bin/bash
# Trigger: an fsspec transaction restores a directory's deleted entries, and rewrites an existing file in it.
# Expected: ConflictError, because another client commits that file after the open. The control omits the restore.
# Requires python3-fsspec.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set lease_ttl=5m --set retention=1h
/usr/bin/python3 - "$is_control" <<"PYTHON"
import sys
import cowstore
from cowstore.filesystem import CowstoreFileSystem

filesystem, other = CowstoreFileSystem(), CowstoreFileSystem(skip_instance_cache=True)
filesystem.pipe_file("/shot/deleted", b"deleted")
filesystem.rm("/shot", recursive=True)
filesystem.pipe_file("/shot/scene", b"base")
try:
    with filesystem.transaction as transaction:
        if sys.argv[1] != "true":
            transaction.restore("/shot", recursive=True)
        with filesystem.open("/shot/scene", "wb") as file:
            file.write(filesystem.cat("/shot/scene") + b"+first")
        other.pipe_file("/shot/scene", b"base+second")
except cowstore.ConflictError as error:
    print("ConflictError:", error)
    sys.exit(0)
print("both commits succeeded; content:", other.cat("/shot/scene"))
sys.exit(10)
PYTHON
case $? in
  0) report_pass "the commit got ConflictError";;
  10) report_bug "the transaction replaced another client's confirmed commit without a conflict";;
  *) report_setup_error "the Python client failed";;
esac
