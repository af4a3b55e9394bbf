#!/bin/bash
# Trigger: a quota refuses appends of Python's RotatingFileHandler, and is then removed. The control has a larger quota.
# Expected: the next rotation succeeds. Observed: its last rename fails with EDQUOT, and each retry deletes a backup.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../connectors/connectors.bash"
start_stable_cluster --catalogs 1
start_mount a
quota=5500
if $is_control; then quota=1MB; fi
cowstore quota set / $quota >/dev/null || report_setup_error "quota set failed"
run_python_case <<'PYTHON'
import glob, logging.handlers, subprocess
logging.raiseExceptions = False
handler = logging.handlers.RotatingFileHandler("a/log", maxBytes=1001, backupCount=5)
for index in range(80):
    if index == 58:
        subprocess.run(["cowstore", "quota", "set", "/", "none"], check=True, capture_output=True)
    handler.emit(logging.makeLogRecord({"msg": f"{index:099}"}))
handler.close()
if (backup_count := len(glob.glob("a/log.?"))) != 5:
    print(f"{backup_count} of 5 backups remain, and the last record is {int(open('a/log').readlines()[-1])} of 79")
PYTHON
