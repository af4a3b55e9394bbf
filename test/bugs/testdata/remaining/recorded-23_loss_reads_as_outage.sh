#!/bin/bash
# Trigger: all three holders of a file get empty disks, while a drained server has been stopped since before the election.
# Expected (P13): the read fails as corrupt, as in the control, where that server runs. Observed: it fails as unavailable.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1
{ cowstore server drain block-server-4 && head -c 1M /dev/urandom | cowstore put - /file; } >/dev/null 2>&1 || report_setup_error "put failed"
$is_control || stop_nodes block-server-4
stop_nodes catalog-1; start_nodes catalog-1
stop_nodes block-server-{1,2,3}; rm -r cluster/block-server-{1,2,3}/data; start_nodes block-server-{1,2,3}
is_reported_as_lost() { cowstore get /file copy --timeout 5s 2>&1 | tee get.log | grep -q 'serves an intact copy'; }
wait_until 40 is_reported_as_lost && report_pass "the read reports the loss"
report_bug "$(head -1 get.log)"
