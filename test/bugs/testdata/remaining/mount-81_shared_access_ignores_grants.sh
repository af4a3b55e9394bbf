#!/bin/bash
# Trigger: access(W_OK) on a shared mount whose credentials have only a read grant. The control's mount is private.
# Expected: it fails, as a write does. Observed: it succeeds.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../connectors/connectors.bash"
start_stable_cluster --catalogs 1
{ echo content | cowstore put - /show/scene && cowstore user add reader --output reader.toml &&
  cowstore grant reader read /show; } >/dev/null || report_setup_error "cannot create the file and the user"
if $is_control; then start_mount a --config reader.toml; else start_mount a --config reader.toml --allow-other; fi
[ -r a/show/scene ] || report_setup_error "the file is not readable"
[ ! -w a/show/scene ] || report_bug "access(W_OK) succeeds without a write grant"
report_pass "access follows the grant"
