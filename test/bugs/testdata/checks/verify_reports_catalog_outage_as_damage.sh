#!/bin/bash
# shellcheck disable=SC2154
# checks-3: the catalog does not answer for longer than --timeout while `verify` runs. It then lists an intact file as
# unreadable and exits 1, although every block server runs (G19).
# Control: the outage is shorter than the timeout.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1 --block-servers 3 --set cycle_interval=1h
head -c 3M /dev/urandom | cowstore put - /file >/dev/null || report_setup_error "put failed"
catalog_pid=$(get_pid catalog-1)
server_pids=("$(get_pid block-server-1)" "$(get_pid block-server-2)" "$(get_pid block-server-3)")
add_cleanup "kill -CONT $catalog_pid ${server_pids[*]}"

# The short pause of the block servers makes the outage begin after the listing, as during a long verification.
kill -STOP "${server_pids[@]}"
cowstore verify --timeout 6s >verify.log 2>&1 &
sleep 2
kill -STOP "$catalog_pid"
kill -CONT "${server_pids[@]}"
if $is_control; then sleep 1; else sleep 8; fi
kill -CONT "$catalog_pid"
wait $!
exit_code=$?
cat verify.log
! grep -q '^/file .*no catalog leader' verify.log || report_bug "verify exited $exit_code and listed the intact /file as damaged"
report_pass "verify exited $exit_code and did not report the outage as damage"
