#!/bin/bash
# shellcheck disable=SC2119 # start_cluster uses its default settings.
# Trigger: two followers are paused one after the other, the leader is killed, and the followers resume. No clock is wrong.
# Expected (A19): the audit record of the next removal has the time of that removal. The control pauses nothing.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../recovery/catalog_functions.sh"
start_cluster
cowstore mkdir /removed || report_setup_error "mkdir failed"
sleep 2 # The leader begins its node checks.
leader=$(get_leader) || report_setup_error "status failed"
follower_ids=()
for name in "${catalog_names[@]}"; do [ "$name" = "$leader" ] || follower_ids+=("$(get_pid "$name")"); done
add_cleanup "kill -CONT ${follower_ids[*]}"
for process_id in "${follower_ids[@]:0:2}"; do
  $is_control || kill -STOP "$process_id"
  sleep 5.5
done
kill_nodes "$leader"
kill -CONT "${follower_ids[@]}"
start_time=$EPOCHSECONDS
cowstore rm -r /removed || report_setup_error "rm failed"
record_time=$(cowstore audit | awk '$4 == "remove" { print $2 }')
[ -n "$record_time" ] || report_setup_error "the audit log has no removal"
lag_seconds=$((start_time - $(date -d "$record_time" +%s)))
((lag_seconds < 3)) || report_bug "the audit record is $lag_seconds s earlier than the start of the removal"
report_pass "the audit record has the time of the removal"
