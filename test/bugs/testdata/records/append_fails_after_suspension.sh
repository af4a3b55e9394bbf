#!/bin/bash
# Trigger: a mount is suspended within 2 s of an append, for longer than lease_ttl and retention. Another machine
# appends to the file, and GC frees the earlier version.
# Expected: that append and later ones through its descriptor are committed, as they are without the suspension (control).
# shellcheck disable=SC1091,SC2154
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set lease_ttl=2s --set retention=1s --set grace_period=400ms
start_mount other
start_mount suspended
has_freed_bytes() { [ "$(cowstore gc status --json | jq .freed_bytes)" -gt 0 ]; }
has_line() { cowstore get /log - | grep -x "$1" > /dev/null; }
seq 30000 > other/log
mkfifo lines
cat <> lines >> suspended/log 2> cat.log &
add_cleanup "kill $!"
echo first > lines
sleep 0.5
$is_control || kill -STOP "$mount_pid"
echo other >> other/log
wait_until 60 has_freed_bytes || report_setup_error "GC freed nothing"
sleep 1
kill -CONT "$mount_pid"
wait_until 5 has_line first
echo second > lines
wait_until 5 has_line second || report_bug "the log ends in $(cowstore get /log - | tail -n 1): $(tail -qn 1 cat.log suspended.log)"
report_pass "the appends were committed"
