#!/bin/bash
# Trigger: another machine runs chmod on a file during a save by rename, and the catalog restarts. The control omits the restart.
# Expected (M18): the rename succeeds. Observed: EBUSY and a conflict copy.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1 --set lease_ttl=60s
start_mount a
start_mount b
echo old > b/scene && echo new > a/next && chmod 600 b/scene || report_setup_error "cannot prepare"
# After 75 MiB of log entries, a restart no longer replays those from the start of the save.
: > b/other && python3 -c 'import os; [os.setxattr("b/other", "user.data", os.urandom(60 << 10)) for _ in range(1280)]' ||
  report_setup_error "cannot extend the log"
$is_control || { stop_nodes catalog-1 && start_nodes catalog-1; }
wait_until 60 cowstore stat /scene >/dev/null || report_setup_error "the catalog does not answer"
mv a/next a/scene || report_bug "the save failed"
report_pass "the save succeeded"
