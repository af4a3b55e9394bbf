#!/bin/bash
# Trigger: the state of the replica that will lead loses a row, which no checksum detects.
# Expected (B1, C2): the path exists, or the lookup is refused. The control deletes no row.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../recovery/catalog_functions.sh"
build_client delete_rows.go delete_rows
start_cluster --set cycle_interval=1h
cowstore mkdir /acknowledged --timeout 60s || report_setup_error "mkdir failed"
# A replica that copies a snapshot does not rebuild the row from its log.
stop_nodes catalog-1
erase_disks catalog-1
start_nodes catalog-1
cowstore status --wait --timeout 60s >/dev/null || report_setup_error "catalog-1 did not recover"
stop_nodes catalog-3
cowstore mkdir /later --timeout 60s || report_setup_error "mkdir failed"
stop_nodes catalog-2 catalog-1
$is_control || delete_rows cluster/catalog-1/data/state acknowledged || report_setup_error "cannot delete the row"
start_nodes catalog-1 catalog-3
wait_until 20 is_serving || report_pass "the catalog waits"
cowstore stat /acknowledged
[ $? != 3 ] || report_bug "an acknowledged directory does not exist"
report_pass "the lookup gave no wrong answer"
