#!/bin/bash
# Trigger: one transaction edits two clones of a read-only file, whose verifications end over a minute apart.
# Expected (B8): it commits, as the larger edit alone does (the control). Observed: an unknown outcome.
source "$(dirname "$(realpath "$0")")/../common.sh"
[ -n "${RUN_SLOW_CASES:-}" ] || report_pass "skipped: the case takes 4 minutes, and requires RUN_SLOW_CASES=1"
build_client edit_clones.go edit-clones
{ mkdir cluster && mount -t tmpfs none cluster; } || report_setup_error "cannot mount tmpfs"
add_cleanup "umount --lazy '$work_directory/cluster'"
start_cluster --catalogs 1 --hard-disks --set lease_ttl=15m --set cycle_interval=2h
{ echo header | cowstore put - /library/asset && cowstore user add artist --output artist.toml &&
  cowstore grant artist write /show && cowstore grant artist read /library; } >/dev/null || report_setup_error "cannot add the user"
leaf_counts=(100000)
$is_control || leaf_counts+=(20000)
summary=$(COWSTORE_CONFIG=artist.toml edit-clones "${leaf_counts[@]}")
case $? in
  0) report_pass "$summary";;
  1) report_bug "$summary";;
  *) report_setup_error "$summary";;
esac
