#!/bin/bash
# shellcheck disable=SC2154,SC2086
# checks-1: a job moves each scheduled backup to an archive. After the upgrade of the catalog, the leader refuses the
# unchanged backup directory, so no backup is written and no GC cycle is released (B5).
# Control: the job moves the backups only after the new release has written one.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../upgrade/releases.bash"
start_cluster --set cycle_interval=1h
mkdir backups archive
has_backup() { compgen -G 'backups/*.backup' >/dev/null; }
has_refused_directory() { cowstore status 2>&1 | grep 'not the one that received'; }
has_result() { has_backup || has_refused_directory; }

cowstore catalog backup-schedule --directory "$PWD/backups" >/dev/null || report_setup_error "no first backup"
$is_control || mv backups/*.backup archive
restart_nodes cowstore $catalog_names || report_setup_error "a replica did not become ready"
if $is_control; then
  cowstore gc run --wait >/dev/null || report_setup_error "gc run failed"
  mv backups/*.backup archive
fi
wait_until 30 cowstore gc run || report_setup_error "gc run failed"
wait_until 60 has_result || report_setup_error "the leader neither wrote nor refused a backup"
wait_until 8 has_backup || { cowstore gc status; report_bug "no backup is written, and the GC cycle waits for one"; }
report_pass "the GC cycle got its backup"
