#!/bin/bash
# Trigger: b1 reaches the catalog and no block server, and is replaced after repair_delay. Then b2 is drained.
# The control also kills b1.
# Expected: the five other servers become current, and the drain of b2 ends.
# Observed: all five stay "catching up", b1 is the only "current" server, and the drain does not end.
# shellcheck source=/dev/null disable=SC2154,SC2034,SC2317,SC2329
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/hosts.bash"
catalog_count=1 server_count=6
start_cluster --set block_size=64KiB --set epoch_interval=200ms --set repair_delay=5s
head -c 16M /dev/urandom > file
run_cli put file /file >/dev/null || report_setup_error "put failed"
for index in 2 3 4 5 6; do drop_between b1 "b$index"; done
if $is_control; then kill_processes b1; fi
has_no_replicas() { [ "$(run_cli server ls --json | jq ".[] | select(.name == \"$1\").replica_count")" = 0 ]; }
wait_until 70 has_no_replicas b1 || report_setup_error "b1 was not replaced"
run_cli server drain b2 --no-wait >/dev/null || report_setup_error "drain failed"
if ! wait_until "${DRAIN_SECONDS:-30}" has_no_replicas b2; then
  run_cli server ls
  print_status
  run_cli verify --data
  report_bug "the drain of b2 waits for b1, which is a member of no partition"
fi
report_pass "b2 was drained"
