#!/bin/bash
# Trigger: a process stores to a mapping under one range lock, and then locks a second range of the same page, which
# another machine has changed under its own lock.
# Expected: it sees that change, as it does if it takes both locks before the store (control).
# shellcheck disable=SC1091,SC2154
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set lease_ttl=5m --set retention=1h
start_mount first
start_mount second
printf 00 > first/counters
python3 - "$is_control" <<'PYTHON' || report_setup_error "the client failed"
import fcntl, mmap, os, sys

first, second = os.open("first/counters", os.O_RDWR), os.open("second/counters", os.O_RDWR)
mapping = mmap.mmap(first, 0)
fcntl.lockf(first, fcntl.LOCK_EX, 1, 0)

fcntl.lockf(second, fcntl.LOCK_EX, 1, 1)
os.pwrite(second, b"1", 1)
fcntl.lockf(second, fcntl.LOCK_UN, 1, 1)

if sys.argv[1] == "true":
    fcntl.lockf(first, fcntl.LOCK_EX, 1, 1)
mapping[0] += 1
fcntl.lockf(first, fcntl.LOCK_EX, 1, 1)
mapping[1] += 1
mapping.flush()
fcntl.lockf(first, fcntl.LOCK_UN)
PYTHON
counters=$(cowstore get /counters -)
[ "$counters" = 12 ] || report_bug "every increment under an exclusive lock succeeded, and the counters are $counters instead of 12"
report_pass "the counters are 12"
