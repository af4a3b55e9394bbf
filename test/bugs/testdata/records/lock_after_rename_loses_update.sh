#!/bin/bash
# Trigger: a process holds a range lock on a file that is renamed over another, and retention passes. It then increments
# a counter under a second range lock, after another machine has.
# Expected: the counter is 2, as after a rename to an absent name (control).
# shellcheck disable=SC1091,SC2154
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set lease_ttl=3s --set retention=1s
start_mount first
start_mount second
printf 0 > first/new
$is_control || echo old > first/counter
python3 - <<'PYTHON' || report_setup_error "the client failed"
import fcntl, os, time


def increment_counter(descriptor):
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 0)
    os.pwrite(descriptor, b"%d" % (int(os.pread(descriptor, 1, 0)) + 1), 0)
    fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, 0)


holder = os.open("first/new", os.O_RDWR)
fcntl.lockf(holder, fcntl.LOCK_SH, 1, 1000)
os.rename("first/new", "first/counter")
time.sleep(7)
increment_counter(os.open("second/counter", os.O_RDWR))
increment_counter(holder)
PYTHON
counter=$(cowstore get /counter -)
[ "$counter" = 2 ] || report_bug "two increments under an exclusive lock succeeded, and the counter is $counter"
report_pass "the counter is 2"
