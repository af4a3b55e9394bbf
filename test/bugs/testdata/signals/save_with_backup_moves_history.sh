#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns is_control.
# Trigger: `sed -i~` saves a file on a mount. The control makes no backup.
# Expected: the file keeps its history. Observed: the earlier versions belong to NAME~.
source "$(dirname "$(realpath "$0")")/../common.sh"

start_cluster --catalogs 1 --set lease_ttl=5m --set retention=1h
start_mount a
for number in 1 2 3; do echo "old $number" > a/notes || report_setup_error "cannot write the file"; done
suffix='~'
! $is_control || suffix=
sed "-i$suffix" s/old/new/ a/notes || report_setup_error "sed failed"
cowstore history /notes > history.txt || report_setup_error "cannot list the history"
version_count=$(tail -n +2 history.txt | wc -l)
[ "$version_count" -ge 4 ] || report_bug "the history has $version_count of 4 versions"
report_pass "the history has $version_count versions"
