#!/bin/bash
# Trigger: while the replicas run v0.1.0, a new file is renamed over one in another directory, which the mount had not looked up. The control upgrades them first.
# Expected (M18): the rename succeeds. Observed: EBUSY and a conflict copy.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../upgrade/releases.bash"
start_cluster --set lease_ttl=60s
! $is_control || upgrade_nodes
echo old | cowstore put - /shot/scene >/dev/null || report_setup_error "put failed"
start_mount a
echo new > a/next || report_setup_error "cannot create the temporary file"
mv a/next a/shot/scene || report_bug "the save failed without a concurrent one"
report_pass "the save succeeded"
