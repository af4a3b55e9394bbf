#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: the leader is killed, and each fdatasync of its successor then takes 150 ms longer.
# Expected (O2): the successor is replaced within 2 s. The control delays the disk 6 s after the election.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../recovery/catalog_functions.sh"
start_cluster --set cycle_interval=1h --set epoch_interval=100ms
# find_leader sets leader, and fails if that is $1.
find_leader() { leader=$(get_leader) && [[ $leader == catalog-* && $leader != "${1:-}" ]]; }
wait_until 60 find_leader || report_setup_error "no first leader"
kill_nodes "$leader"
wait_until 60 find_leader "$leader" || report_setup_error "no second leader"
if $is_control; then sleep 6; fi
strace -f -p "$(get_pid "$leader")" -o syncs -e trace=fdatasync -e inject=fdatasync:delay_enter=150ms 2>strace.log &
add_cleanup "kill $!; wait $!"
wait_until 30 grep -qs DELAYED syncs || report_setup_error "no fdatasync was delayed: $(cat strace.log)"
sleep 2.5
grep 'transferring leadership' "cluster/$leader/node.log" || report_bug "$leader still leads 2.5 s after its disk became slow"
report_pass "the slow leader was replaced"
