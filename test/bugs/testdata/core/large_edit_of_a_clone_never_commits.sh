#!/bin/bash
# shellcheck disable=SC2154,SC2034 # The sourced files assign and read these variables.
# Trigger: on idle hard disks, a user edits all of a 294 GB clone of a file that the user may only read.
# Expected (B8, B9): the commit succeeds, as it does with a write grant on the source (the control).
# Observed: Commit times out, because the leader reads the 70,000 new leaves one by one.
source "$(dirname "$(realpath "$0")")/../common.sh"
build_client large_edit_of_a_clone_never_commits.go edit-clone
mkdir cluster; mount -t tmpfs none cluster || report_setup_error "cannot mount tmpfs"
add_cleanup "umount --lazy '$work_directory/cluster'"
start_cluster --hard-disks --set lease_ttl=15m --set cycle_interval=2h
{ echo header | cowstore put - /library/asset && cowstore user add artist --output artist.toml && cowstore grant artist write /show &&
  cowstore grant artist "$($is_control && echo write || echo read)" /library &&
  cowstore --config artist.toml clone /library/asset /show/asset; } >/dev/null || report_setup_error "cannot create the clone"
COWSTORE_CONFIG=artist.toml edit-clone "${TIMEOUT:-30s}"
case $? in
  0) report_pass "the edit committed";;
  1) cowstore status --json | jq -c '{healthy}'; report_bug "the edit did not commit";;
  *) report_setup_error "the client failed";;
esac
