#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns is_control.
# Trigger: an appender's unlock times out while the block servers are down. The control has no outage.
# Expected (L4): the file does not change under the next holder. Observed: the append arrives then.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1 --block-servers 3 --set lease_ttl=5m --set retention=10m
cowstore put - /log </dev/null >/dev/null || report_setup_error "cannot create the log"
start_mount a --timeout 3s
start_mount b
{ exec 3>>a/log && flock 3; } || report_pass "a call timed out before the outage"
$is_control || stop_nodes block-server-{1,2,3} 3>&-
echo line >&3
flock --unlock 3
exec 3>&-
{ exec 4<b/log && flock --timeout 20 4; } || report_pass "the lock was not released"
get_size() { cowstore stat /log --json | jq .size; }
locked_size=$(get_size)
$is_control || start_nodes block-server-{1,2,3} 3>&- 4<&-
has_grown() { [ "$(get_size)" -gt "$locked_size" ]; }
! wait_until 10 has_grown || report_bug "the append was committed while another mount held the lock"
report_pass "the file did not change under the lock"
