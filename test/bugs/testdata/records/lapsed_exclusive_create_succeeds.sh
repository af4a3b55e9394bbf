#!/bin/bash
# Trigger: a mount's lease ends while it has a new O_EXCL file open. Another mount creates the same name with O_EXCL,
# and leaves it empty, as a lock file is.
# Expected: the first mount's close fails with EBUSY, as it does if the second file has content (control).
# shellcheck disable=SC1091,SC2154
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set lease_ttl=5m
start_mount first
start_mount second
python3 - "$is_control" > result <<'PYTHON' || report_setup_error "the client failed"
import os, subprocess, sys

FLAGS = os.O_WRONLY | os.O_CREAT | os.O_EXCL
first = os.open("first/claim", FLAGS)
lease = subprocess.check_output(["cowstore", "lock", "ls"], text=True).split()[-1]
subprocess.run(["cowstore", "lease", "end", lease], check=True, stdout=subprocess.DEVNULL)
second = os.open("second/claim", FLAGS)
if sys.argv[1] == "true":
    os.write(second, b"second")
os.close(second)
try:
    os.write(first, b"first")
    os.close(first)
    print("succeeded")
except OSError as error:
    print(error)
PYTHON
[ "$(cat result)" != succeeded ] || report_bug "both O_EXCL creations were committed, and the file has \"$(cowstore get /claim -)\""
report_pass "the first creation failed: $(cat result)"
