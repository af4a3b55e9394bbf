#!/bin/bash
# Trigger: a user interrupts a `put` of 37% of the free space, and runs it again, as the message says. GC has its default timers.
# Expected (A13, A14, P14): the second put succeeds, or at least the user's small saves do: half of the cluster is free.
# Observed: the put is refused, and then so is a save of 2 bytes, until a GC cycle. `lease ls` shows nothing.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1 --block-servers 3 --capacity 200MiB --set retention=6h --set grace_period=1h --set cycle_interval=2h
{ cowstore user add noor --output noor.toml && cowstore grant noor write /; } >/dev/null || report_setup_error "cannot add noor"
head -c 75M /dev/urandom > file; mkfifo input
if ! $is_control; then
  cowstore --config noor.toml put - /file < input &
  put_pid=$!
  { head -c 70M file; sleep 3; kill -TERM $put_pid; sleep 2; } > input
fi
cowstore --config noor.toml put file /file
sleep 12; cowstore lease ls; cowstore status --json | jq -c '{healthy, used_bytes, capacity_bytes}'
echo x | cowstore --config noor.toml put - /note || report_bug "a user without an open transaction cannot save 2 bytes"
report_pass "the user can save"
