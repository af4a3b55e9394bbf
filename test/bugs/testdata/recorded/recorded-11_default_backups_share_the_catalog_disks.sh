#!/bin/bash
# Trigger: a cluster with the default backup schedule loses every catalog disk.
# Expected (BR5): a backup restores its files. The control sets a backup directory.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../recovery/catalog_functions.sh"
start_cluster
mkdir backups
if $is_control; then cowstore catalog backup-schedule --directory "$PWD/backups"; fi
cowstore gc run --wait || report_setup_error "no cycle ran"
stop_nodes "${catalog_names[@]}"
erase_disks "${catalog_names[@]}"
find . -name '*.backup' | grep . || report_bug "no backup is left"
report_pass "a backup is left"
