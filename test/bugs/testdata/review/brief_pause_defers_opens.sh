#!/bin/bash
# Trigger: beside 150 idle clients, the block servers pause for 1 s during a new client's first upload.
# Expected: its Opens, which need only the catalog, stay fast. Observed: some wait over 8 s. The control pauses nothing.
source "$(dirname "$(realpath "$0")")/../common.sh"
build_client deferred_open.go deferred-open
start_cluster --catalogs 1 --block-servers 3 --set epoch_interval=1s --set lease_ttl=5m --set cycle_interval=1h
process_ids=()
$is_control || for index in 1 2 3; do process_ids+=("$(get_pid block-server-$index)"); done
add_cleanup "kill -CONT ${process_ids[*]}"
summary=$(deferred-open "${process_ids[@]}")
case $? in
  0) report_pass "$summary";;
  1) report_bug "$summary";;
  *) report_setup_error "$summary";;
esac
