#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns is_control.
# Trigger: a block server fails together with the leader, and `status --timeout 1s` follows the next leader's first commit.
# Expected: the status names the leader. Observed: it reports no_leader. In the control, the block server keeps running.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster
cowstore status --wait --timeout 60s >/dev/null || report_setup_error "the cluster is not healthy"
process_ids=("$(get_pid "$(get_leader)")")
$is_control || process_ids+=("$(get_pid block-server-1)")
kill -KILL "${process_ids[@]}" || report_setup_error "cannot kill the nodes"
wait_until 60 cowstore mkdir /directory || report_setup_error "no commit succeeded"
alert=$(cowstore status --json --timeout 1s | jq -r '.alerts[]? | select(.name == "no_leader").message')
[ -z "$alert" ] || report_bug "after a successful commit, the status says: $alert"
report_pass "the status has no alert no_leader"
