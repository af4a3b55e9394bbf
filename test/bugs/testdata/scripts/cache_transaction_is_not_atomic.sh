#!/bin/bash
# Trigger: an exception leaves a transaction of blockcache::. PYTHON_BINARY must have a recent fsspec: 2022.11 passes.
# Expected (PY13): nothing changes. Observed: the removal is committed, and the new file is not.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/scripts.bash"
start_cluster --catalogs 1
run_python_case "the transaction changed nothing" <<'PYTHON'
filesystem.pipe("/shot/take1", b"old")
cached = filesystem if is_control else fsspec.core.url_to_fs("blockcache::cowstore:///")[0]
with contextlib.suppress(RuntimeError, ValueError), cached.transaction:
    cached.pipe("/shot/take2", b"new")
    cached.rm("/shot/take1")
    raise RuntimeError("validation failed")
if (actual := filesystem.find("/shot")) != ["/shot/take1"]:
    report_bug(f"after the aborted transaction, /shot has {actual}")
PYTHON
