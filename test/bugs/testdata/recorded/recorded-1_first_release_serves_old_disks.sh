#!/bin/bash
# Trigger: after a power loss, every replica of a cluster on v0.1.0 returns with an earlier disk.
# Expected (C13): the catalog waits instead of rolling back. The control keeps the disks.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../upgrade/releases.bash"
start_cluster --set cycle_interval=1h
source "$script_directory/../recovery/catalog_functions.sh"
stop_nodes "${catalog_names[@]}"
for name in "${catalog_names[@]}"; do cp -a "cluster/$name/data" "$name"; done
start_nodes_with cowstore-v0.1.0 "${catalog_names[@]}"
cowstore mkdir /acknowledged --timeout 60s || report_setup_error "mkdir failed"
stop_nodes "${catalog_names[@]}"
rm -r "$(get_marker_directory)"
$is_control || for name in "${catalog_names[@]}"; do erase_disks "$name" && cp -a "$name/." "cluster/$name/data"; done
start_nodes_with cowstore-v0.1.0 "${catalog_names[@]}"
wait_until 20 is_serving || report_pass "the catalog waits"
cowstore stat /acknowledged || report_bug "the catalog serves without an acknowledged commit"
report_pass "the commit remains"
