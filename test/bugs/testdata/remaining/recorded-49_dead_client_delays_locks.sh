#!/bin/bash
# Trigger: a mount that has used a lock is killed, and the leader changes. The control stops the mount with SIGTERM.
# Expected (L3): a non-blocking lock on another file is granted. Observed: it waits for six epochs.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1 --set epoch_interval=10s --set lease_ttl=5m --set retention=1h --set grace_period=10m --set cycle_interval=10m
start_mount b
start_mount a
touch a/first a/second && flock -s a/first true || report_setup_error "cannot prepare"
if $is_control; then kill "$mount_pid"; else kill -KILL "$mount_pid"; fi
wait "$mount_pid" 2>/dev/null
stop_nodes catalog-1
start_nodes catalog-1
wait_until 60 test -e b/second || report_setup_error "the catalog does not answer"
timeout 12 flock -n b/second true || report_bug "the lock was not granted within 12 s"
report_pass "the lock was granted"
