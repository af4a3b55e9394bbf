#!/bin/bash
# Trigger: a user other than root runs apply.sh for a file that was created with mode 444. The control has mode 644.
# Expected (M9): it completes the save. Observed: EACCES.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../connectors/connectors.bash"
start_stable_cluster --catalogs 1
cowstore quota set / 1000 >/dev/null || report_setup_error "quota set failed"
export file_mode=444
if $is_control; then file_mode=644; fi
run_as_user <<'BASH'
python3 -c '
import os
descriptor = os.open("store/scene", os.O_CREAT | os.O_WRONLY | os.O_SYNC, int(os.environ["file_mode"], 8))
os.write(descriptor, b"a" * 600)
os.write(descriptor, b"b" * 600)' 2>/dev/null
cowstore quota set / none && ls recovery/*/apply.sh || exit 2
sh recovery/*/apply.sh store/scene || exit 3
BASH
case $? in 0) report_pass "apply.sh completed the save" ;; 3) report_bug "apply.sh failed" ;; *) report_setup_error "there is no apply.sh" ;; esac
