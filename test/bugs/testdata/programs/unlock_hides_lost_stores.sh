#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns is_control.
# Trigger: a holder stores through a mapping, and unlocks just after another process's close of the file has timed out.
source "$(dirname "$(realpath "$0")")/../common.sh"

start_cluster --catalogs 1 --set lease_ttl=5m --set retention=10m --set epoch_interval=10s
start_mount a --timeout 4s
catalog_pid=$(get_pid catalog-1)
add_cleanup "kill -CONT $catalog_pid"
output=$(IS_CONTROL=$is_control CATALOG_PID=$catalog_pid python3 - <<'PYTHON'
import contextlib, fcntl, mmap, os, signal, subprocess, time
from pathlib import Path

Path("a/counter").write_bytes(b"old")
other = subprocess.Popen(["python3", "-uc", """import contextlib, fcntl, os, sys
descriptor = os.open("a/counter", os.O_RDWR)
print(fcntl.lockf(descriptor, fcntl.LOCK_SH, 1, 1000))
sys.stdin.read()
with contextlib.suppress(OSError):
    os.close(descriptor)
print(flush=True)
os._exit(0)"""], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
assert other.stdout.readline()
descriptor = os.open("a/counter", os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX, 3, 0)
mapping = mmap.mmap(descriptor, 0)
assert mapping[:] == b"old"
if os.environ["IS_CONTROL"] == "false":
    os.kill(int(os.environ["CATALOG_PID"]), signal.SIGSTOP)
other.stdin.close()
assert other.stdout.readline()
os.kill(int(os.environ["CATALOG_PID"]), signal.SIGCONT)
mapping[:] = b"new"
with contextlib.suppress(OSError):
    fcntl.lockf(descriptor, fcntl.LOCK_UN, 3, 0)
    time.sleep(2)
    if (content := subprocess.check_output(["cowstore", "get", "/counter", "-"])) != b"new":
        print(f"the unlock succeeded, but the file is {content}; the directories have {os.listdir('a')} and {os.listdir('recovery')}")
PYTHON
) || report_setup_error "the Python program failed"
[ -z "$output" ] || report_bug "$output"
report_pass "the unlock committed the stores or failed"
