#!/bin/bash
# Trigger: before `upgrade finalize`, the audit log is exported, and an earlier backup is restored.
# Expected (A20): the next export has the later records. The control finalizes first.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../upgrade/releases.bash"
start_cluster
upgrade_nodes
if $is_control; then finalize_upgrade; fi
source "$script_directory/../recovery/catalog_functions.sh"
cowstore catalog backup catalog.backup || report_setup_error "the backup failed"
for index in 1 2 3 4 5; do cowstore mkdir "/before$index"; done
exported_sequence=$(cowstore audit --limit 1 --json | jq '.[0].sequence')
restore_catalog catalog.backup
cowstore mkdir /after || report_setup_error "mkdir failed"
cowstore audit --after "$exported_sequence" | grep /after || report_bug "the export after sequence $exported_sequence lacks a later commit"
report_pass "the export has the commit"
