#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns is_control.
# Trigger: before `upgrade finalize`, two mounts append to the same logs while the catalog is paused beyond --timeout.
# Expected (M17): no append is a conflict. In the control, the upgrade is finalized.
source "$(dirname "$(realpath "$0")")/../common.sh"

build_release
cluster_command=cowstore-v0.1.0 start_cluster --catalogs 1 --set lease_ttl=5m --set retention=10m
stop_nodes catalog-1 block-server-{1..4}
start_nodes catalog-1 block-server-{1..4}
cowstore status --wait --timeout 60s >/dev/null || report_setup_error "the cluster is not healthy"
! $is_control || wait_until 60 cowstore upgrade finalize >/dev/null || report_setup_error "cannot finalize"
catalog_pid=$(get_pid catalog-1)
add_cleanup "kill -CONT $catalog_pid"
mkdir logs
for index in {1..8}; do echo first > "logs/$index"; done
cowstore put -r logs /logs >/dev/null || report_setup_error "cannot create the logs"
for mount in a b; do
  start_mount $mount --timeout 1s
  for index in {1..8}; do
    python3 -Sc 'import contextlib, sys, time
while True:
    with contextlib.suppress(OSError), open(sys.argv[1], "a") as log:
        log.write("appended\n")
    time.sleep(0.02)' "$mount/logs/$index" &
    add_cleanup "kill -KILL $!"
  done
done
for _ in 1 2 3; do
  sleep 1
  kill -STOP "$catalog_pid"
  sleep 2.5
  kill -CONT "$catalog_pid"
  sleep 2.5
  conflict_count=$(cowstore ls /logs | grep -c conflict)
  [ "$conflict_count" = 0 ] || report_bug "appends went to $conflict_count conflict names"
done
report_pass "no append was a conflict"
