#!/bin/bash
# Trigger: two descriptors on one mount were opened at different versions of a file. One writes and syncs a locked range.
# The other then stores to its own locked range of the same page through a mapping, and unlocks.
# Expected: the file has both writes, as it does if both descriptors were opened at one version (control).
# shellcheck disable=SC1091,SC2154
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set lease_ttl=5m --set retention=1h
start_mount first
start_mount second
printf -- --- > first/slots
python3 - "$is_control" <<'PYTHON' || report_setup_error "the client failed"
import fcntl, mmap, multiprocessing, os, sys

context = multiprocessing.get_context("fork")
barrier = context.Barrier(2, timeout=60)


def run_writer():
    barrier.wait()
    descriptor = os.open("first/slots", os.O_RDWR)
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 1)
    barrier.wait()
    barrier.wait()
    os.pwrite(descriptor, b"b", 1)
    os.fsync(descriptor)
    barrier.wait()
    barrier.wait()


def write_remotely():
    with open("second/slots", "r+b") as file:
        fcntl.lockf(file, fcntl.LOCK_EX, 1, 2)
        os.pwrite(file.fileno(), b"c", 2)


context.Process(target=run_writer).start()
if sys.argv[1] == "true":
    write_remotely()
descriptor = os.open("first/slots", os.O_RDWR)
mapping = mmap.mmap(descriptor, 0)
if sys.argv[1] == "false":
    write_remotely()
barrier.wait()
barrier.wait()
fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 0)
barrier.wait()
barrier.wait()
mapping[0:1] = b"a"
fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, 0)
barrier.wait()
PYTHON
slots=$(cowstore get /slots -)
[ "$slots" = abc ] || report_bug "every write under an exclusive lock succeeded, and the file has $slots instead of abc"
report_pass "the file has every write"
