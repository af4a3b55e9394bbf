#!/bin/bash
# Trigger: two read-only descriptors have one version; after a newer one, one of them locks.
# Expected (L3): the lock succeeds. Observed: ESTALE.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster
start_mount a
echo old > a/file
exec 7< a/file
$is_control || exec 8< a/file
add_cleanup "exec 7<&- 8<&-"
echo new | cowstore put --force - /file > /dev/null || report_setup_error "put failed"
flock -s 7 || report_bug "the lock failed"
report_pass "the lock was granted"
