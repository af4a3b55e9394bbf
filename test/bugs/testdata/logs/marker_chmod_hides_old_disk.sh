#!/bin/bash
# shellcheck disable=SC2119 # start_cluster uses its default settings.
# Trigger: two replicas get earlier disks without a reboot, and `chown -R` runs on their current restart markers.
# Expected (C13): the catalog waits instead of rolling back. The control omits the `chown`.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../recovery/catalog_functions.sh"
start_cluster
stop_nodes block-server-{1..4} catalog-3
process_ids=("$(get_pid catalog-1)" "$(get_pid catalog-2)")
kill -STOP "${process_ids[@]}"
for name in catalog-{1,2}; do cp -a "cluster/$name/data" "$name"; done
kill -CONT "${process_ids[@]}"
cowstore mkdir /acknowledged || report_setup_error "mkdir failed"
kill_nodes catalog-{1,2}
for name in catalog-{1,2}; do erase_disks "$name" && cp -a "$name/." "cluster/$name/data"; done
$is_control || chown -R "$(id -u)" "$(get_marker_directory)"
start_nodes "${catalog_names[@]}" block-server-{1..4}
wait_until 10 is_serving || report_pass "the catalog waits"
cowstore stat /acknowledged || report_bug "the catalog serves without an acknowledged commit"
report_pass "the commit remains"
