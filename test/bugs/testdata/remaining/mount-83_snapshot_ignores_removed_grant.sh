#!/bin/bash
# Trigger: a grant is removed after a snapshot's mount has loaded a directory. The control's mount is live.
# Expected (access.md): no new open succeeds. Observed: a file that was never opened is readable.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../connectors/connectors.bash"
start_stable_cluster --catalogs 1
{ echo content | cowstore put - /show/scene && cowstore user add reader --output reader.toml &&
  cowstore grant reader read /show && cowstore snapshot create /show daily; } >/dev/null || report_setup_error "cannot create the snapshot"
flags=(--config reader.toml --root /show)
$is_control || flags+=(--snapshot daily)
start_mount a "${flags[@]}"
{ ls -l a && cowstore grant reader none /show; } >/dev/null || report_setup_error "cannot list the directory and remove the grant"
! cat a/scene >/dev/null 2>&1 || report_bug "a file was opened after the removal of its grant"
report_pass "the open failed"
