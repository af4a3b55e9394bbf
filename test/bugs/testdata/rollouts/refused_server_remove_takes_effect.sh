#!/bin/bash
# shellcheck disable=SC2154
# rollouts-7: the catalog has no leader for longer than --timeout while `server remove` waits for the drain. The command
# exits 5, which promises that nothing changed, but the server is removed (CL2).
# Control: the catalog keeps its leader.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster
head -c 1M /dev/urandom | cowstore put - /file >/dev/null || report_setup_error "put failed"
is_removed() { cowstore server ls --json | jq -e 'all(.name != "block-server-4" or .state == "removed")' >/dev/null; }

stop_nodes block-server-1 # The drain lasts until this server returns.
cowstore server remove block-server-4 --timeout 4s >/dev/null 2>error &
command_pid=$!
add_cleanup "kill $command_pid"
wait_until 30 is_removed || report_pass "the removal did not begin: $(cat error)"
if $is_control; then start_nodes block-server-1; else stop_nodes catalog-1 catalog-2; fi
wait $command_pid
exit_code=$?
$is_control || start_nodes catalog-1 catalog-2 block-server-1
[ $exit_code = 5 ] && wait_until 60 is_removed && report_bug "the server is removed, but the command exited 5: $(cat error)"
report_pass "exit_code=$exit_code"
