#!/bin/bash
# Trigger: a file is deleted before `upgrade finalize`. Its directory then moves below a path that a user may read.
# Expected (A5): the user cannot read the deleted version. The control deletes it after finalizing.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../upgrade/releases.bash"
start_cluster --set retention=1h
upgrade_nodes
if $is_control; then finalize_upgrade; fi
version=$(echo secret | cowstore put - /private/shot/contract --json | jq -e .version) && cowstore rm /private/shot/contract ||
  report_setup_error "cannot create the deleted file"
$is_control || finalize_upgrade
cowstore user add artist --output artist.toml && cowstore grant artist read /public && cowstore mv /private/shot /public/shot ||
  report_setup_error "cannot move the directory"
[ "$(cowstore --config artist.toml get /public/shot/contract - --version "$version")" != secret ] ||
  report_bug "the user read a version that was deleted outside the user's grants"
report_pass "the deleted version is refused"
