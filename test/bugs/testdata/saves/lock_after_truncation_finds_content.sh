#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: a holder writes while another mount waits for the lock after O_TRUNC. Expected (L6): the waiter finds an empty file.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../writes/writes.bash"

run_mount_case <<'PYTHON'
Path("a/lock").write_bytes(b"old")
holder = os.open("a/lock", os.O_RDWR)
fcntl.flock(holder, fcntl.LOCK_EX)
waiter = os.open("b/lock", os.O_RDWR | os.O_TRUNC)
with contextlib.suppress(BlockingIOError):
    fcntl.flock(waiter, fcntl.LOCK_EX | fcntl.LOCK_NB)
if not is_control:
    os.write(holder, b"holder")
os.close(holder)
fcntl.flock(waiter, fcntl.LOCK_EX)
if content := os.pread(waiter, 100, 0):
    print(f"the waiter found {content}")
PYTHON
