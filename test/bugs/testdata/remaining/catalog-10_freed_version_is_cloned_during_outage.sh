#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: a file is swept after a backup, which is restored. While a block server is down, it is cloned over another file.
# Expected: the clone is refused, as in the control, where every server runs.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../recovery/catalog_functions.sh"
start_cluster --block-servers 3 --set retention=0
has_freed_file() { cowstore gc status --json | jq -e '.freed_bytes >= 3 * 65536' >/dev/null; }
is_reported_as_lost() { cowstore get /freed copy --timeout 5s 2>&1 | grep -q 'serves an intact copy'; }
head -c 64K /dev/urandom | cowstore put - /freed && echo content | cowstore put - /intact &&
  cowstore catalog backup catalog.backup && cowstore rm /freed || report_setup_error "cannot create the files and the backup"
wait_until 90 has_freed_file || report_setup_error "the file was not swept"
restore_catalog catalog.backup
wait_until 60 is_reported_as_lost || report_setup_error "the swept file is not reported as lost"
$is_control || stop_nodes block-server-3
cowstore clone --force /freed /intact || report_pass "the clone was refused"
report_bug "a version without blocks has replaced an intact file"
