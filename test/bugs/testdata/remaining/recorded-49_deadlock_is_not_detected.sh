#!/bin/bash
# Trigger: two processes each wait for the other's POSIX lock. The control uses the local disk.
# Expected (L3): one gets EDEADLK. Observed: both wait for ever.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set lease_ttl=60s
if $is_control; then mkdir a; else start_mount a; fi
timeout 15 python3 - <<'PYTHON' || report_bug "both processes still wait after 15 s"
import contextlib, fcntl, multiprocessing, os
barrier, descriptor = multiprocessing.Barrier(2), os.open("a/file", os.O_RDWR | os.O_CREAT)
index = int(os.fork() == 0)
fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, index)
barrier.wait()
with contextlib.suppress(OSError):
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 1 - index)
PYTHON
report_pass "the deadlock ended"
