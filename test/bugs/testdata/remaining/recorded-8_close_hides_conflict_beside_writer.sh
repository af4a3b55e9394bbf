#!/bin/bash
# Trigger: a quota refuses the save of a non-dumpable process, which a mount without root may not inspect.
# Expected (M4): close gives EDQUOT. Observed: it succeeds.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../connectors/connectors.bash"
start_cluster --catalogs 1 --set lease_ttl=60s
export is_control
run_as_user <<'BASH'
python3 - "$is_control" <<'PYTHON'
import ctypes, os, subprocess, sys
PR_SET_DUMPABLE = 4
ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, ctypes.c_long(sys.argv[1] == "true"))
saver = os.open("store/file", os.O_WRONLY | os.O_CREAT)
os.write(saver, b"x" * 200)
if subprocess.run(["cowstore", "quota", "set", "/", "100"], capture_output=True).returncode:
    sys.exit(2)
try:
    os.close(saver)
except OSError:
    sys.exit(0)
sys.exit(3)
PYTHON
BASH
case $? in 0) report_pass "close reported the refusal" ;; 3) report_bug "close succeeded" ;; *) report_setup_error "the program failed" ;; esac
