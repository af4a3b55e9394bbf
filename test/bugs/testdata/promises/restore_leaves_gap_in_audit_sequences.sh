#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: a restore at feature level 2. Expected (A20): consecutive audit sequences. The control restores nothing.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../recovery/catalog_functions.sh"

start_cluster --set cycle_interval=1h
cowstore mkdir /before && cowstore catalog backup catalog.backup || report_setup_error "cannot create the backup"
$is_control || restore_catalog catalog.backup
cowstore mkdir /after && cowstore audit --json >records || report_setup_error "cannot read the audit log"
jq -e 'map(.sequence) | max - min + 1 == length' records || report_bug "the sequences are $(jq -c 'map(.sequence)' records)"
report_pass "the sequences are consecutive"
