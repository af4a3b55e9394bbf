#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns is_control.
# Trigger: appenders are terminated while their writes wait during an outage. In the control, the outage ends first.
# Expected (B1, M17): each log keeps its committed content. Observed: that is replaced by zero bytes.
source "$(dirname "$(realpath "$0")")/../common.sh"

start_cluster --catalogs 1 --set lease_ttl=5m --set retention=10m
catalog_pid=$(get_pid catalog-1)
add_cleanup "kill -CONT $catalog_pid"
start_mount a
appender_pids=()
for index in 1 2 3 4 5 6; do
  echo committed > "a/log$index" || report_setup_error "cannot create log$index"
done
for index in 1 2 3 4 5 6; do
  python3 -Suc 'import time
while True: print("appended"); time.sleep(0.05)' >> "a/log$index" &
  appender_pids+=($!)
done
add_cleanup "kill -KILL ${appender_pids[*]}"
sleep 3
kill -STOP "$catalog_pid"
sleep 3
! $is_control || { kill -CONT "$catalog_pid"; sleep 2; }
kill -TERM "${appender_pids[@]}"
sleep 7
kill -CONT "$catalog_pid"
sleep 5
damaged_count=0
for index in 1 2 3 4 5 6; do
  cowstore get "/log$index" "log$index" >/dev/null || report_setup_error "cannot read log$index"
  grep -aq committed "log$index" || damaged_count=$((damaged_count + 1))
done
[ $damaged_count = 0 ] || report_bug "$damaged_count of 6 logs lost their committed content, and they have $(cat log? | tr -dc '\0' | wc -c) zero bytes"
report_pass "all logs kept their content"
