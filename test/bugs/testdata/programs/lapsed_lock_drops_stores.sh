#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns is_control and mount_pid.
# Trigger: a holder has stored through a mapping, and its mount is suspended until the lease has expired.
source "$(dirname "$(realpath "$0")")/../common.sh"

start_cluster --set retention=10m
start_mount a
output=$(IS_CONTROL=$is_control MOUNT_PID=$mount_pid python3 - <<'PYTHON'
import contextlib, fcntl, mmap, os, signal, time
from pathlib import Path

Path("a/cache").write_bytes(b"old")
descriptor = os.open("a/cache", os.O_RDWR)
fcntl.flock(descriptor, fcntl.LOCK_EX)
mapping = mmap.mmap(descriptor, 0)
mapping[:] = b"new"
if os.environ["IS_CONTROL"] == "false":
    os.kill(int(os.environ["MOUNT_PID"]), signal.SIGSTOP)
    time.sleep(14)
    os.kill(int(os.environ["MOUNT_PID"]), signal.SIGCONT)
    time.sleep(3)
with contextlib.suppress(OSError):
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    mapping.close()
    os.close(descriptor)
    time.sleep(2)
    if b"new" not in [path.read_bytes() for path in Path("a").iterdir()]:
        print(f"unlock and close succeeded, but no file of {os.listdir('a')} has the stores; local copies: {os.listdir('recovery')}")
PYTHON
) || report_setup_error "the Python program failed"
[ -z "$output" ] || report_bug "$output"
report_pass "the stores were kept, or a call failed"
