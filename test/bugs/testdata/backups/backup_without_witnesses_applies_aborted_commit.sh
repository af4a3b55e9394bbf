#!/bin/bash
# shellcheck disable=SC2154
# backups-1: a `put --force` reaches only the leader, and the next leader's `resolve` aborts it. After the loss of the
# other two disks, a restore from the first leader's unconfirmed backup applies it, if no witness
# answered during the backup.
# Control: the first leader rejoins before the other disks are lost.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../recovery/catalog_functions.sh"
start_cluster --set lease_ttl=15m --set cycle_interval=1h
echo acknowledged | cowstore put - /file >/dev/null || report_setup_error "put failed"
mkfifo input
leader=$(get_leader)
mapfile -t followers < <(printf '%s\n' "${catalog_names[@]}" | grep -vx "$leader")
[ ${#followers[@]} = 2 ] || report_setup_error "no leader"
follower_process_ids=("$(get_pid "${followers[0]}")" "$(get_pid "${followers[1]}")")
add_cleanup "kill -CONT ${follower_process_ids[*]}"
cowstore put --force - /file --timeout 3s <input >put.log 2>&1 &
{ echo aborted; sleep 2; kill -STOP "${follower_process_ids[@]}"; } >input
wait $!
transaction=$(sed -n 's/.*cowstore resolve \([0-9]*\).*/\1/p' put.log)
kill_nodes "${catalog_names[@]}"
[ -n "$transaction" ] || report_pass "the race was missed: the commit did not reach the leader"
start_nodes "${followers[@]}"
cowstore resolve "$transaction" --timeout 60s
[ $? = 5 ] || report_pass "the race was missed: resolve did not exit 5"
! $is_control || { start_nodes "$leader"; cowstore status --wait --timeout 60s >/dev/null; }
# The witnesses store the new term.
sleep 2
kill_nodes "${followers[@]}"
erase_disks "${followers[@]}"
stop_nodes block-server-{1..4}
start_nodes "$leader"
wait_until 60 cowstore catalog backup catalog.backup --timeout 2s || report_setup_error "no unconfirmed backup"
start_nodes block-server-{1..4}
restore_catalog catalog.backup
content=$(cowstore get /file -) || report_setup_error "get failed"
[ "$content" = acknowledged ] || report_bug "/file has the content '$content', although resolve exited 5"
report_pass "/file has the acknowledged content"
