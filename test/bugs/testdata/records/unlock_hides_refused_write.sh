#!/bin/bash
# Trigger: two processes on one mount write to their own locked ranges of a file. One extends it, and its commit is refused
# because another machine has filled the quota. The other then unlocks.
# Expected: that unlock commits its write or fails. It commits if the processes use two mounts (control).
# shellcheck disable=SC1091,SC2154
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set lease_ttl=5m --set retention=1h
start_mount first
start_mount second
mkdir first/show
printf old > first/show/file
cowstore quota set /show 100KiB > /dev/null
head -c 90000 /dev/urandom > filler
python3 - "$is_control" > result <<'PYTHON' || report_setup_error "the client failed"
import fcntl, multiprocessing, os, subprocess, sys

context = multiprocessing.get_context("fork")
barrier = context.Barrier(2, timeout=60)


def extend_file():
    descriptor = os.open(("second" if sys.argv[1] == "true" else "first") + "/show/file", os.O_RDWR)
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 0, 3)
    barrier.wait()
    barrier.wait()
    os.pwrite(descriptor, bytes(50000), 3)
    subprocess.run(["cowstore", "put", "filler", "/show/filler"], check=True, stdout=subprocess.DEVNULL)
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_UN)
    except OSError:
        pass


descriptor = os.open("first/show/file", os.O_RDWR)
extender = context.Process(target=extend_file)
extender.start()
barrier.wait()
fcntl.lockf(descriptor, fcntl.LOCK_EX, 3, 0)
os.pwrite(descriptor, b"new", 0)
barrier.wait()
extender.join()
try:
    fcntl.lockf(descriptor, fcntl.LOCK_UN, 3, 0)
    print("succeeded")
except OSError as error:
    print(f"failed with {error}")
PYTHON
content=$(cowstore get /show/file - | head -c 3)
[ "$(cat result) $content" != "succeeded old" ] || report_bug "the unlock succeeded, and the file lacks the write"
report_pass "the unlock $(cat result), and the file begins with $content"
