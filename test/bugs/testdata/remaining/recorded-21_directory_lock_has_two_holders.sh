#!/bin/bash
# Trigger: two mounts lock one directory. The control locks a file.
# Expected (L1): one fails. Observed: both hold the exclusive lock.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set lease_ttl=60s
start_mount a
start_mount b
if $is_control; then touch a/shot; else mkdir a/shot; fi || report_setup_error "cannot prepare"
! flock -n a/shot flock -n b/shot true || report_bug "two mounts hold the exclusive lock"
report_pass "the second lock was refused"
