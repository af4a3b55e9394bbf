#!/bin/bash
# shellcheck disable=SC2154 # The sourced file assigns these variables.
# Trigger: between two removals, every node restarts within 10 s, and the catalog's clock is then 10 minutes ahead.
# Expected (D13, CL16): `restore -r` undoes both removals. The control leaves the clock alone.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1 --set retention=1h --set lease_ttl=5m
echo content | cowstore put - /shot/file >/dev/null || report_setup_error "put failed"
start_mount mount
start_time=$SECONDS
rm mount/shot/file || report_setup_error "rm failed"
stop_nodes catalog-1 block-server-{1..4}
start_nodes catalog-1 block-server-{1..4}
$is_control || "$script_directory/../core/set_clock_offset.py" "$(get_pid catalog-1)" 600 || report_setup_error "cannot offset the clock"
rmdir mount/shot || report_setup_error "rmdir failed"
[ $((SECONDS - start_time)) -lt 9 ] || report_pass "the restart was long enough to count as a pause"
cowstore restore -r /shot || report_setup_error "restore failed"
cowstore stat /shot/file >/dev/null || report_bug "restore -r omitted a file that was removed under 10 s before its directory"
report_pass "restore -r restored the file"
