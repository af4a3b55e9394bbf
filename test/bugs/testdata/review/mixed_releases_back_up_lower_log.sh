#!/bin/bash
# Trigger: without a leader, a stale replica restarts on this release and the current one on fd9302c.
# Expected (BR4): the backup is of the current replica, as in the control, which upgrades both. Observed: of the stale one.
source "$(dirname "$(realpath "$0")")/../common.sh"
cluster_command=$work_directory/bin/cowstore-fd9302c
{ mkdir release && git -C "$repository" archive fd9302c | tar -x -C release &&
  go build -C release -buildvcs=false -trimpath -o "$cluster_command" ./cmd/cowstore; } || report_setup_error "cannot build fd9302c"
start_cluster --block-servers 3 --set cycle_interval=1h
stop_nodes catalog-1
cowstore mkdir /acknowledged >/dev/null || report_setup_error "mkdir failed"
cowstore dev down --dir cluster >/dev/null
if $is_control; then cluster_command=cowstore; fi
start_nodes catalog-1
"$cluster_command" dev start catalog-2 --dir "$work_directory/cluster" >/dev/null
has_two_replicas() { [ "$(cowstore catalog ls --json 2>/dev/null | jq 'map(select(.up)) | length')" = 2 ]; }
wait_until 60 has_two_replicas || report_setup_error "the replicas did not start"
write_backup() { cowstore catalog backup backup --timeout 3s >/dev/null 2>warning; }
wait_until 60 write_backup || report_setup_error "$(cat warning)"
! grep -q 'replica "catalog-1" alone' warning || report_bug "the backup is of the replica that lacks an acknowledged commit"
report_pass "the backup is of the current replica"
