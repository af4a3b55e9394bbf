#!/bin/bash
# Trigger: one of three catalog replicas is down, and a second one reboots with an intact disk.
# Expected (O7): the surviving majority serves. The control restarts the second one without a reboot.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../recovery/catalog_functions.sh"
start_cluster
stop_nodes catalog-1 catalog-2
# A replica reads its marker only when it starts.
$is_control || rm "$(get_marker_directory)"/*.marker || report_setup_error "the restart marker was not found"
start_nodes catalog-2
wait_until 20 is_serving || report_bug "two of three replicas run with intact disks, and the catalog does not serve"
report_pass "the majority serves"
