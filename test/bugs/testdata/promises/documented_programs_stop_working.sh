#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: calls that worked in v0.2.0 as documented. Expected (U8, PY2, PY10): they still work.
# The control makes the replacement calls that the changelog names.
source "$(dirname "$(realpath "$0")")/../common.sh"

start_cluster --catalogs 1
/usr/bin/python3 -W ignore - "$is_control" <<'PYTHON' >failures || report_setup_error "the client failed"
import concurrent.futures, contextlib, subprocess, sys
import cowstore
from cowstore.filesystem import CowstoreFileSystem

is_control, client = sys.argv[1] == "true", cowstore.Client()
subprocess.run(["cowstore", "put", "--force", "-", "/put-from-devnull"], capture_output=True,
               stdin=subprocess.PIPE if is_control else subprocess.DEVNULL)

filesystem = CowstoreFileSystem()
thread_filesystem = CowstoreFileSystem(skip_instance_cache=True) if is_control else filesystem
with filesystem.transaction, concurrent.futures.ThreadPoolExecutor() as pool:
    pool.submit(thread_filesystem.pipe, "/thread-in-transaction", b"content")


class Report:
    def __init__(self):
        self.file = client.open("/close-in-finalizer", "w")

    def __del__(self):
        with contextlib.suppress(cowstore.Error):
            self.file.close()


report = Report()
if is_control:
    report.file.close()
del report
print(*(name for name in ("put-from-devnull", "thread-in-transaction", "close-in-finalizer") if not client.exists("/" + name)), end="")
PYTHON
[ ! -s failures ] || report_bug "these cases committed nothing: $(cat failures)"
report_pass "each case committed"
