#!/usr/bin/env bash
# names-3. `restore -r` brings back the temporary file of a completed save that kept a backup.
# --control gives the backup a name that the mount does not recognize.
# shellcheck source=../common.sh
source "$(dirname "$0")/../common.sh"
start_cluster --set retention=1h
start_mount a
backup_name=scene.blend1
if $is_control; then backup_name=previous; fi
mkdir a/shot
(cd a/shot && echo old > scene.blend && echo new > scene.blend@ && mv scene.blend $backup_name && mv scene.blend@ scene.blend) ||
  report_setup_error "the save failed"
expected=$(echo a/shot/*)
rm -r a/shot
cowstore restore -r /shot || report_setup_error "restore failed"
[ "$(echo a/shot/*)" = "$expected" ] || report_bug "expected $expected, got" a/shot/*
report_pass "the restored directory has the names that were removed"
