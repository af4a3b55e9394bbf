#!/bin/bash
# Trigger: two replicas acknowledge a commit that no witness stores. After a power loss they return with earlier disks.
# Expected (C13): the catalog waits instead of rolling back. The control keeps the disks.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../recovery/catalog_functions.sh"
start_cluster
stop_nodes block-server-{1..4} catalog-3
process_ids=("$(get_pid catalog-1)" "$(get_pid catalog-2)")
kill -STOP "${process_ids[@]}"
for name in catalog-{1,2}; do cp -a "cluster/$name/data" "$name"; done
kill -CONT "${process_ids[@]}"
cowstore mkdir /acknowledged && cowstore dev down --dir cluster || report_setup_error "mkdir failed"
$is_control || for name in catalog-{1,2}; do erase_disks "$name" && cp -a "$name/." "cluster/$name/data"; done
start_nodes "${catalog_names[@]}" block-server-{1..4}
wait_until 30 is_serving || report_pass "the catalog waits"
cowstore stat /acknowledged || report_bug "the catalog serves without an acknowledged commit"
report_pass "the commit remains"
