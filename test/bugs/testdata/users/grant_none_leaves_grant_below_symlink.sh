#!/bin/bash
# Trigger: a directory above a grant is renamed, and a symlink keeps its former name; then `grant none` of the granted path.
# Expected (A2): the grant is removed. Observed: exit 0, the grant stays, and the user writes once the path is a directory again.
# shellcheck source=/dev/null disable=SC2154
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1
{
  cowstore user add mira --output mira.toml && cowstore mkdir /shows/current/shot &&
    cowstore grant mira write /shows/current/shot && cowstore mv /shows/current /shows/comet
} >/dev/null || report_setup_error "cannot create the grant"
if $is_control; then
  cowstore mkdir /shows/current >/dev/null
else
  /usr/bin/python3 -c 'import cowstore; cowstore.Client().symlink("comet", "/shows/current")' || report_setup_error "symlink failed"
fi
cowstore grant mira none /shows/current/shot || report_pass "grant was refused"
{ cowstore rm -r /shows/current && cowstore mkdir /shows/current/shot; } >/dev/null || report_setup_error "cannot replace the symlink"
if echo data | cowstore --config mira.toml put - /shows/current/shot/file >/dev/null 2>&1; then
  report_bug "mira wrote after grant none; grants: $(cowstore user ls --json | jq -c '.[] | select(.name == "mira").grants')"
fi
report_pass "the grant was removed"
