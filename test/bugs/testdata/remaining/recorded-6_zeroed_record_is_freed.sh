#!/bin/bash
# Trigger: all three servers crash while a transaction is open. Their segments read as zeros for several cycles.
# Expected (B4): the acknowledged blocks are kept, as in the control, where they read as other bytes. Observed: they are freed.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1 --block-servers 3
{ cowstore status --wait --timeout 60s && cowstore gc pause; } >/dev/null || report_setup_error "the cluster is not healthy"
sleep 3; mkfifo input
cowstore put - /file < input >/dev/null 2>&1 &
add_cleanup "kill $!"
exec 3> input; head -c 64M /dev/urandom >&3; sleep 3
for index in 1 2 3; do kill -KILL "$(get_pid "block-server-$index")"; done; sleep 1
segments=(cluster/block-server-*/data/segments/*.segment)
[ -f "${segments[0]}" ] || report_setup_error "no block was uploaded"
for path in "${segments[@]}"; do
  head -c "$(stat -c %s "$path")" /dev/zero | tr '\0' "$($is_control && echo x || echo '\0')" | dd of="$path" bs=1M conv=notrunc status=none
done
start_nodes block-server-{1,2,3} 3>&-
cowstore gc resume >/dev/null; sleep 20
ls "${segments[@]}" >/dev/null 2>&1 || report_bug "the segments of the open transaction were removed, so its blocks cannot return"
report_pass "the segments are kept"
