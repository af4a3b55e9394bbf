#!/bin/bash
# Trigger: another machine moves a directory that a process has open, and the process creates a file in the mount's root, its former parent.
# Expected: success, as on a local disk (seed 92 of the differential test). Observed: ESTALE. The control waits for the poll.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set lease_ttl=60s
start_mount a
mkdir a/moved a/parent || report_setup_error "cannot prepare"
python3 - "$is_control" <<'PYTHON' || report_bug "the creation failed"
import os, subprocess, sys, time
directory = os.open("a/moved", os.O_RDONLY)
time.sleep(8)
subprocess.run(["cowstore", "mv", "/moved", "/parent/moved"], check=True)
time.sleep(4 if sys.argv[1] == "true" else 0)
open("a/file", "x").close()
PYTHON
report_pass "the file was created"
