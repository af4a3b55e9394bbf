#!/bin/bash
# Trigger: a quota refuses a save while the program has mapped the file through another descriptor.
# Expected (M4): close gives EDQUOT. Observed: it succeeds.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster
start_mount a
echo old > a/file
python3 - "$is_control" <<'PYTHON'
import mmap, os, subprocess, sys
idle = sys.argv[1] == "true" or mmap.mmap(os.open("a/file", os.O_RDWR), 0)
saver = os.open("a/file", os.O_RDWR)
os.write(saver, b"x" * 200)
subprocess.run(["cowstore", "quota", "set", "/", "100"], check=True, capture_output=True)
try:
    os.close(saver)
except OSError:
    sys.exit(0)
sys.exit(3)
PYTHON
case $? in 0) report_pass "close reported the refusal" ;; 3) report_bug "close succeeded" ;; *) report_setup_error "the program failed" ;; esac
