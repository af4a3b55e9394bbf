#!/bin/bash
# Trigger: apply.sh runs under a quota that has space for the result, but not for two copies. The control has space for both.
# Expected (M9): it completes the save. Observed: EDQUOT.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../connectors/connectors.bash"
start_stable_cluster --catalogs 1
start_mount a
{ head -c 100000 /dev/urandom > a/scene && cowstore quota set / 100000; } >/dev/null || report_setup_error "cannot create the file"
echo patch | dd of=a/scene bs=1000 seek=100 conv=notrunc status=none && report_setup_error "the quota refused nothing"
quota=150000
if $is_control; then quota=250000; fi
cowstore quota set / $quota >/dev/null && ls recovery/*/apply.sh || report_setup_error "there is no apply.sh"
sh recovery/*/apply.sh a/scene || report_bug "apply.sh cannot store 100006 bytes under a quota of $quota"
report_pass "apply.sh completed the save"
