#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: a certificate is renewed after a backup, the backup is restored, and the replica that signed it is removed.
# Expected (access.md): the certificates that a removed replica issued as leader stay valid. The control renews it again
# after the restore.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/catalog_functions.sh"

start_cluster --set cycle_interval=1h
cowstore user add second --admin --output second.toml --dir cluster && cowstore catalog backup catalog.backup ||
  report_setup_error "cannot create the user and the backup"
signer=$(get_leader)
cowstore renew-certificate --config second.toml || report_setup_error "renew-certificate failed"
restore_catalog catalog.backup
! $is_control || cowstore renew-certificate --config second.toml || report_setup_error "the second renewal failed"
wait_until 60 cowstore catalog remove "$signer" || report_setup_error "catalog remove failed"
is_refused() { cowstore ls / --config second.toml 2>&1 | grep "a removed catalog replica signed"; }
wait_until 10 is_refused && report_bug "the removal of $signer has ended a certificate that it issued"
report_pass "the certificate stays valid"
