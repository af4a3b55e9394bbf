#!/bin/bash
# Trigger: a write through a copy of a DirFileSystem that was pickled during a transaction, which then aborts.
# Expected (PY13): the write raises ValueError. Observed: it commits. The control has no wrapper.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../scripts/scripts.bash"
start_cluster --catalogs 1
run_python_case "nothing is committed" <<'PYTHON'
import pickle
from fsspec.implementations.dirfs import DirFileSystem

wrapper = filesystem if is_control else DirFileSystem("/show", filesystem, skip_instance_cache=True)
with contextlib.suppress(KeyError, ValueError), wrapper.transaction:
    pickle.loads(pickle.dumps(wrapper)).pipe("/show/scene" if is_control else "scene", b"content")
    raise KeyError("frame")
if filesystem.exists("/show/scene"):
    report_bug("the write was committed, although the transaction aborted")
PYTHON
