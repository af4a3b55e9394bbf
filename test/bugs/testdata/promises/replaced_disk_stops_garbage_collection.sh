#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: a replica copies the catalog onto an empty disk, and another is down before the next comparison of the states.
# Expected (G7, O3, O6): the remaining majority completes cycles. The control keeps the disk.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../recovery/catalog_functions.sh"
count_cycles() { cowstore gc status --json | jq .completed_cycles; }
has_completed_cycles() { [ "$(count_cycles)" -ge "$1" ]; }

start_cluster --set epoch_interval=1s
leader=$(get_leader)
mapfile -t followers < <(printf '%s\n' "${catalog_names[@]}" | grep -vx "$leader")
[ ${#followers[@]} = 2 ] || report_setup_error "no leader"
stop_nodes "${followers[0]}"
$is_control || erase_disks "${followers[0]}"
start_nodes "${followers[0]}"
cowstore status --wait --timeout 60s >/dev/null || report_setup_error "the replica did not recover"
kill_nodes "${followers[1]}"
cowstore mkdir /after --timeout 60s || report_pass "the race was missed: the two replicas do not serve"
cycle_count=$(count_cycles)
wait_until 22 has_completed_cycles $((cycle_count + 3)) ||
  report_bug "cycles have stopped, and gc status gives the causes $(cowstore gc status --json | jq -c .failures)"
report_pass "three cycles completed"
