#!/usr/bin/env bash
# names-7. A save by rename overwrites an overlapping save whose temporary and backup names lack the file's name.
# --control uses Blender's names.
# shellcheck source=../common.sh
source "$(dirname "$0")/../common.sh"
start_cluster
start_mount a
start_mount b
temporary_name='~WRD0001.tmp' backup_name='~WRL0002.tmp'
if $is_control; then temporary_name=report@ backup_name=report1; fi
echo old > a/report
echo "work of b" > "b/$temporary_name"
echo "work of a" > a/report.tmp
mv b/report "b/$backup_name" && mv "b/$temporary_name" b/report && rm "b/$backup_name" || report_setup_error "the first save failed"
if mv a/report.tmp a/report; then report_bug "both saves succeeded: $(grep -r . a)"; fi
report_pass "the second save is a conflict"
