#!/bin/bash
# shellcheck disable=SC2154
# rollouts-2: after a change of leader, `gc run --dry-run` sums only the block servers that have polled the new leader,
# and reports no omitted replica (G11, G14).
# Control: the leader stays.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set epoch_interval=1s --set retention=1s --set cycle_interval=1h
run_dry_run() { timeout 60 cowstore gc run --dry-run --json | jq -ec '{freeable_blocks, omitted_replicas}'; }
has_garbage() { expected=$(run_dry_run) && [ "$(jq .freeable_blocks <<<"$expected")" -ge 192 ]; }

cowstore gc pause >/dev/null && head -c 4M /dev/urandom | cowstore put - /file >/dev/null && cowstore rm /file >/dev/null ||
  report_setup_error "no garbage was created"
# The servers of a real cluster do not poll at the same instant.
for index in 1 2 3; do stop_nodes "block-server-$index"; start_nodes "block-server-$index"; sleep 0.4; done
wait_until 90 has_garbage || report_setup_error "no dry run counted the deleted file"

deadline=$((SECONDS + 12))
while [ $SECONDS -lt $deadline ]; do
  leader=$(get_leader)
  leader_pid=$(get_pid "$leader")
  run_dry_run >result &
  sleep 0.$((RANDOM % 9 + 1))
  $is_control || kill -KILL "$leader_pid"
  wait $! && [ "$(jq .omitted_replicas result)" = 0 ] && [ "$(jq .freeable_blocks result)" -lt 192 ] &&
    report_bug "the dry run printed $(cat result), expected $expected"
  cat result
  $is_control || start_nodes "$leader"
  cowstore status --wait --timeout 60s >/dev/null || report_setup_error "the cluster is not healthy"
done
report_pass "every dry run counted the deleted file"
