#!/bin/bash
# Trigger: one replica's disk and restart marker are rolled back together, as in an image of a running machine, to before a
# commit that no witness has stored. Expected (C12): it recovers before it votes. The control restores only the disk.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../recovery/catalog_functions.sh"
start_cluster
stop_nodes block-server-{1..4} catalog-3 catalog-1
cp -a cluster/catalog-1/data disk && cp -a "$(get_marker_directory)" markers
start_nodes catalog-1
cowstore mkdir /acknowledged --timeout 60s || report_setup_error "mkdir failed"
stop_nodes catalog-1 catalog-2
erase_disks catalog-1 && cp -a disk/. cluster/catalog-1/data
# Without -a, the marker has the times of a write, as it has in a memory image.
$is_control || cp -r markers/. "$(get_marker_directory)"
start_nodes catalog-1 catalog-3 block-server-{1..4}
wait_until 30 is_serving || report_pass "the catalog waits"
cowstore stat /acknowledged || report_bug "the catalog serves without an acknowledged commit"
report_pass "the commit remains"
