#!/bin/bash
# Trigger: with retention=0, another machine renames an open file over another one. The control retains for an hour.
# Expected (M20): the writer follows. Observed: EBUSY and a conflict name.
source "$(dirname "$(realpath "$0")")/../common.sh"
retention=0
! $is_control || retention=1h
start_cluster --set lease_ttl=3s --set retention=$retention
start_mount a
echo source > a/source && echo target > a/target && exec 3<> a/source || report_setup_error "cannot prepare"
cowstore mv --force /source /target >/dev/null 3>&- || report_setup_error "mv failed"
sleep 10 3>&-
python3 -c 'import os; os.write(3, b"S"); os.fsync(3)' 2>/dev/null
exec 3>&-
[ "$(cowstore get /target -)" = Source ] || report_bug "the write did not reach the renamed file"
report_pass "the writer followed the rename"
