#!/bin/bash
# Trigger: one process downgrades a range lock while another on the same mount commits under a different range.
# Expected: every commit succeeds, as it does if the first process unlocks instead (control).
# shellcheck disable=SC1091,SC2154
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set lease_ttl=5m --set retention=1h
start_mount mount
printf 00 > mount/file
python3 - "$is_control" > result <<'PYTHON' || report_setup_error "the client failed"
import fcntl, multiprocessing, os, sys, time


def convert_lock():
    descriptor = os.open("mount/file", os.O_RDWR)
    while True:
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 1)
        fcntl.lockf(descriptor, fcntl.LOCK_UN if sys.argv[1] == "true" else fcntl.LOCK_SH, 1, 1)


multiprocessing.get_context("fork").Process(target=convert_lock, daemon=True).start()
descriptor, deadline, write_count = os.open("mount/file", os.O_RDWR), time.monotonic() + 8, 0
try:
    while time.monotonic() < deadline:
        write_count += 1
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 0)
        os.pwrite(descriptor, b"%d" % (write_count % 10), 0)
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, 0)
        time.sleep(0.01)
except OSError as error:
    print(f"write {write_count} failed with {error}")
PYTHON
[ ! -s result ] || report_bug "$(cat result): $(grep -o -m 1 'cause=.*' mount.log)"
report_pass "every write was committed"
