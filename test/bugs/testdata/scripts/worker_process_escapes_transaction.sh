#!/bin/bash
# Trigger: an fsspec transaction passes its file system to a process pool, and then raises.
# Expected (PY13): nothing is committed, or the worker gets ValueError, as a thread does. Observed: its write is committed.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/scripts.bash"
start_cluster --catalogs 1
run_python_case "nothing was committed" <<'PYTHON'
import multiprocessing.pool

pool_class = multiprocessing.pool.ThreadPool if is_control else multiprocessing.get_context("fork").Pool
with pool_class(1) as pool, contextlib.suppress(RuntimeError, ValueError), filesystem.transaction:
    pool.apply(filesystem.pipe, ("/frame", b"new"))
    raise RuntimeError("validation failed")
if client.exists("/frame"):
    report_bug("the transaction was aborted, but the worker's write is committed")
PYTHON
