#!/bin/bash
# shellcheck disable=SC2154 # The sourced files assign script_directory, is_control and catalog_names.
# Trigger: five consecutive elections fail, because a voter is killed while it stores its vote.
# Expected (O1): once the faults have ended, a leader is elected within a second. In the control, one election fails.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../recovery/catalog_functions.sh"
failure_count=5
if $is_control; then failure_count=1; fi
start_cluster --set cycle_interval=1h
find_candidate() { candidate=$(get_leader) && [[ $candidate == catalog-* ]]; }
count_messages() { grep -c "$2" "cluster/$1/node.log"; }
has_more_messages() { [ "$(count_messages "$1" "$2")" -gt "$3" ]; }
has_leader() { grep -E 'has a leader|stopped leading' "cluster/$candidate/node.log" | tail -1 | grep -q 'has a leader'; }
wait_until 60 find_candidate || report_setup_error "no first leader"
mapfile -t followers < <(printf '%s\n' "${catalog_names[@]}" | grep -vx "$candidate")
voter=${followers[0]} candidate_pid=$(get_pid "$candidate")
add_cleanup "kill -CONT $candidate_pid"

# The voter misses a commit, so only the candidate can win.
stop_nodes "$voter"
cowstore mkdir /directory || report_setup_error "mkdir failed"
stop_nodes "${followers[1]}"
sleep 2.5 # The candidate's quorum check ends its term.

# The candidate's timers count ticks, so its pause excludes the voter's restart from the backoff.
restart_voter() {
  local start_count
  start_count=$(count_messages "$voter" 'started Raft')
  kill -STOP "$candidate_pid"
  start_nodes "$voter"
  wait_until 60 has_more_messages "$voter" 'started Raft' "$start_count" || report_setup_error "$voter did not start"
}
for ((round = 1; round <= failure_count; round++)); do
  restart_voter
  voter_pid=$(get_pid "$voter")
  strace -f -p "$voter_pid" -o syncs -e trace=fdatasync -e inject=fdatasync:signal=KILL 2>"strace-$round.log" &
  wait_until 30 grep -qs attached "strace-$round.log" || report_setup_error "strace did not attach to $voter"
  kill -CONT "$candidate_pid"
  wait_until 60 is_process_gone "$voter_pid" || report_setup_error "$voter stored no vote"
  wait $! 2>/dev/null
done
restart_voter
start_time=$(date +%s%3N)
kill -CONT "$candidate_pid"
wait_until 60 has_leader || report_setup_error "no leader was elected"
elapsed_ms=$(($(date +%s%3N) - start_time))
[ $elapsed_ms -lt 2000 ] || report_bug "a healthy majority elected its leader after $elapsed_ms ms"
report_pass "a leader was elected after $elapsed_ms ms"
