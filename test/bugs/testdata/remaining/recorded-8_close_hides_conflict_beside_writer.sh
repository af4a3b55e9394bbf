#!/bin/bash
# Trigger: a save conflicts while another descriptor has the file open for writing.
# Expected (M4): close gives EBUSY. Observed: it succeeds.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster
start_mount a
echo old > a/file
python3 - "$is_control" <<'PYTHON'
import os, subprocess, sys
idle = sys.argv[1] == "true" or os.open("a/file", os.O_RDWR)
saver = os.open("a/file", os.O_WRONLY)
os.write(saver, b"mine")
subprocess.run(["cowstore", "put", "--force", "-", "/file"], input=b"theirs", check=True, capture_output=True)
try:
    os.close(saver)
except OSError:
    sys.exit(0)
sys.exit(3)
PYTHON
case $? in 0) report_pass "close reported the conflict" ;; 3) report_bug "close succeeded" ;; *) report_setup_error "the program failed" ;; esac
