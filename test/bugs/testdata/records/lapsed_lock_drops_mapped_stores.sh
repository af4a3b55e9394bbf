#!/bin/bash
# Trigger: a mount's lease ends while a lock holder has stored to a mapping. The holder then unlocks.
# Expected: the unlock fails and the data is under a conflict name, as it is after pwrite (control).
# shellcheck disable=SC1091,SC2154
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set lease_ttl=5m --set retention=1h
start_mount mount
printf old > mount/file
python3 - "$is_control" > result <<'PYTHON' || report_setup_error "the client failed"
import fcntl, mmap, os, subprocess, sys, time

lease = subprocess.check_output(["cowstore", "lease", "ls"], text=True).splitlines()[1].split()[0]
# A child process would inherit the descriptor, and its exec would write the mapping back.
ending = subprocess.Popen(["sh", "-c", f"read line; cowstore lease end {lease} > /dev/null"], stdin=subprocess.PIPE)
descriptor = os.open("mount/file", os.O_RDWR)
mapping = mmap.mmap(descriptor, 0)
fcntl.flock(descriptor, fcntl.LOCK_EX)
if sys.argv[1] == "true":
    os.pwrite(descriptor, b"new", 0)
else:
    mapping[:] = b"new"
ending.communicate(b"\n")
time.sleep(3)
for name, call in [("unlock", lambda: fcntl.flock(descriptor, fcntl.LOCK_UN)), ("munmap", mapping.close),
                   ("close", lambda: os.close(descriptor))]:
    try:
        call()
        print(name, "succeeded;", end=" ")
    except OSError as error:
        print(name, f"failed with {error};", end=" ")
PYTHON
has_new_data() { grep -rqs new mount recovery; }
wait_until 3 has_new_data || report_bug "$(cat result)no file, conflict name or local copy has the data"
report_pass "$(cat result)the data is in $(grep -rl new mount recovery)"
