#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns is_control and mount_pid.
# Trigger: a mount is killed while a program has an unlinked temporary file open, whose directory has been removed.
source "$(dirname "$(realpath "$0")")/../common.sh"

start_cluster
start_mount a
mkdir a/scratch && exec 3> a/scratch/temporary && rm -r a/scratch && echo private >&3 || report_setup_error "cannot write the file"
if $is_control; then exec 3>&- && sleep 2; fi
kill -KILL "$mount_pid"
wait "$mount_pid" 2>/dev/null
exec 3>&-
fusermount3 -uz a
start_mount a
has_no_journal() { ! compgen -G 'recovery/*.journal' >/dev/null; }
wait_until 60 has_no_journal || report_setup_error "the recovery did not finish"
entries=$(find a -mindepth 1 -printf '%P ')
[ -z "$entries" ] || report_bug "the store has the deleted entries $entries"
report_pass "the deleted directory stayed deleted"
