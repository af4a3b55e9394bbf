#!/bin/bash
# Trigger: a second start_transaction of a DirFileSystem, which raises ValueError.
# Expected (PY13): end_transaction commits the first one. Observed: it returns, and the write is lost.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../scripts/scripts.bash"
start_cluster --catalogs 1
run_python_case "the write is committed" <<'PYTHON'
import gc
from fsspec.implementations.dirfs import DirFileSystem

wrapper = DirFileSystem("/show", filesystem)
wrapper.start_transaction()
wrapper.pipe("scene", b"content")
if not is_control:
    with contextlib.suppress(ValueError):
        wrapper.start_transaction()
gc.collect()
wrapper.end_transaction()
if not filesystem.exists("/show/scene"):
    report_bug("end_transaction returned, and the file is absent")
PYTHON
