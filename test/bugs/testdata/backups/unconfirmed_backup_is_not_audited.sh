#!/bin/bash
# shellcheck disable=SC2154
# catalog-1: a backup that is downloaded while the catalog has no leader gets no audit record (A19). Control: it has a leader.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set cycle_interval=1h
$is_control || stop_nodes catalog-1 catalog-2
wait_until 60 cowstore catalog backup catalog.backup --timeout 2s || report_setup_error "no backup"
$is_control || start_nodes catalog-1 catalog-2
cowstore audit --timeout 60s >records || report_setup_error "audit failed"
grep ReadBackup records || report_bug "the audit log lacks the download"
report_pass "the download is audited"
