#!/bin/bash
# Trigger: a client removes a file, and its directory 25 s later; the catalog is restarted in between.
# Expected: a recursive Restore omits the file, as without the restart (control).
# shellcheck disable=SC1091,SC2154
source "$(dirname "$(realpath "$0")")/../common.sh"
build_client cases.go api-cases
start_cluster --set lease_ttl=5m --set retention=1h --set epoch_interval=10s --set grace_period=10m --set cycle_interval=1h
api-cases restore-pause "$is_control" &
client_pid=$!
add_cleanup "kill $client_pid"
wait_until 30 test -e removed || report_setup_error "the client did not remove the file"
$is_control || stop_nodes catalog-{1..3}
sleep 25
$is_control || start_nodes catalog-{1..3}
touch resume
wait "$client_pid"
