#!/bin/bash
# Trigger: a catalog of one voter gets a learner that never starts. A file is deleted.
# Expected: garbage collection continues, because every voter runs.
# Observed: no cycle is marked until the learner is removed, and `gc status` names no cause.
# shellcheck source=/dev/null disable=SC2154,SC2317,SC2329
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1
head -c 8M /dev/urandom > file
cowstore put file /file >/dev/null || report_setup_error "put failed"
if ! $is_control; then
  { cowstore init catalog learner --dir cluster --address 127.0.0.1:27411 &&
    cowstore catalog add learner 127.0.0.1:27411; } >/dev/null || report_setup_error "catalog add failed"
fi
cowstore rm /file >/dev/null || report_setup_error "rm failed"
is_reclaimed() { [ "$(cowstore gc status --json | jq .freed_bytes)" -ge $((8 << 20)) ]; }
wait_until 30 is_reclaimed || { cowstore gc status; report_bug "/file was not freed within 30 s at cycle_interval=1s"; }
report_pass "/file was freed"
