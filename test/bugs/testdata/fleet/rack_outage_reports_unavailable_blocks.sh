#!/bin/bash
# Trigger: one of two racks stops. The control stops two of its three servers.
# Expected: no blocks_unavailable, which means that "no running server has an intact copy of some blocks".
# Observed: the alert is raised for the empty standby partitions, while verify passes.
# shellcheck source=/dev/null disable=SC2154
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/racks.bash"
start_rack_cluster 2 3 --set block_size=4KiB
head -c 4M /dev/urandom > file
cowstore put file /file >/dev/null || report_setup_error "put failed"
stop_nodes block-server-4 block-server-5
$is_control || stop_nodes block-server-6
sleep 10
cowstore verify || report_setup_error "verify failed"
message=$(cowstore status --json | jq -r '.alerts[] | select(.name == "blocks_unavailable").message')
[ -z "$message" ] || report_bug "every block is readable, and status has blocks_unavailable: $message"
report_pass "status has no blocks_unavailable"
