#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: an administrator is revoked while three of four block servers are down. The fourth is down during a restore,
# which needs no --force. Expected (BR10): the administrator stays revoked. In the control, the fourth keeps running.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../recovery/catalog_functions.sh"

start_cluster --set cycle_interval=1h
echo secret | cowstore put - /file && cowstore user add former --admin --output former.toml && cowstore catalog backup catalog.backup ||
  report_setup_error "cannot create the file, the user and the backup"
stop_nodes block-server-{1..3}
cowstore user revoke former || report_setup_error "user revoke failed"
sleep 3
stop_nodes "${catalog_names[@]}"
$is_control || stop_nodes block-server-4
start_nodes block-server-{1..3}
erase_disks "${catalog_names[@]}"
wait_until 60 cowstore catalog restore catalog.backup --dir cluster || report_setup_error "catalog restore failed"
start_nodes "${catalog_names[@]}"
wait_until 90 is_serving || report_setup_error "the restored catalog does not serve"
cowstore user add second --admin --output second.toml --config former.toml || report_pass "the administrator stays revoked"
start_nodes block-server-4
is_revoked() { ! cowstore stat /file --config former.toml >/dev/null 2>&1; }
wait_until 15 is_revoked
report_bug "the revoked administrator added another, whose read after the server's return gives: $(cowstore get /file - --config second.toml 2>&1)"
