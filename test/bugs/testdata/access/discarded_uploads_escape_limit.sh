#!/bin/bash
# Trigger: a user's transactions each upload a file, discard it, and commit another operation. The control aborts them.
# Expected (A14): the limit on uncommitted bytes stops the user at half of the space. Observed: the stores fill.
source "$(dirname "$(realpath "$0")")/../common.sh"
build_client discard_uploads.go discard_uploads
start_cluster --catalogs 1 --block-servers 3 --capacity 64MiB --set lease_ttl=5m
{ cowstore gc pause && cowstore user add artist --output artist.toml && cowstore grant artist write /show &&
  cowstore quota set /show 1MiB; } >/dev/null || report_setup_error "cannot add the user"
discard_uploads "$is_control" 2>client.log || report_setup_error "$(tail -1 client.log)"
discarded_mib=$((2 * $(grep -c discarded client.log)))
[ $discarded_mib -le 42 ] || report_bug "the user's discarded uploads took $discarded_mib of 64 MiB"
report_pass "the limit stopped the user at $discarded_mib of 64 MiB"
