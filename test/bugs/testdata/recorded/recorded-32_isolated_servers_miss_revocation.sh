#!/bin/bash
# Trigger: a user is revoked while the block servers are paused. They resume while the catalog is down, without proxies.
# Expected (A8): they refuse the user. In the control they are not paused.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --proxies 0 --set lease_ttl=5m
head -c 16M /dev/urandom | cowstore put - /scene && cowstore user add artist --output artist.toml && cowstore grant artist read / ||
  report_setup_error "cannot create the file and the user"
start_mount a --config artist.toml --cache-size 0 --timeout 10s
exec 3<a/scene
dd if=a/scene of=/dev/null iflag=direct bs=1M || report_setup_error "the first read failed"
process_ids=()
for index in 1 2 3 4; do process_ids+=("$(get_pid "block-server-$index")"); done
$is_control || kill -STOP "${process_ids[@]}"
sleep 1
cowstore user revoke artist && sleep 3 && stop_nodes catalog-{1..3}
kill -CONT "${process_ids[@]}"
sleep 3
byte_count=$(cat <&3 | wc -c)
[ "$byte_count" -lt $((16 << 20)) ] || report_bug "the revoked user downloaded the whole file"
report_pass "the user is refused"
