#!/bin/bash
# shellcheck disable=SC2154
# rollouts-6: while a block server is silent, `upgrade status` makes the healthy leader of a quiet cluster resign, and
# `status` then blames its firewall (O4).
# Control: the server is silent for as long, without the command.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set cycle_interval=1h
server_pid=$(get_pid block-server-4)
add_cleanup "kill -CONT $server_pid"
sleep 3 # The leader's checks begin.
echo "leader: $(get_leader)"
kill -STOP "$server_pid"
if $is_control; then sleep 8; else cowstore upgrade status; fi
kill -CONT "$server_pid"
echo "leader: $(get_leader)"
has_alert() { cowstore status | grep 'resigned as the leader, because clients did not reach it'; }
! wait_until 5 has_alert || report_bug "a leader that every client reaches has resigned"
report_pass "no leader has resigned"
