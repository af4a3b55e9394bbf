#!/bin/bash
# shellcheck disable=SC2154
# backups-7: `ls -r --deleted` omits the files of a deleted directory whose name a deleted file had later.
# Control: no file takes the name.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1 --block-servers 3 --set retention=1h
echo content | cowstore put - /show/cache/scene >/dev/null && cowstore rm -r /show/cache || report_setup_error "put or rm failed"
$is_control || { echo other | cowstore put - /show/cache >/dev/null && cowstore rm /show/cache; } || report_setup_error "put or rm failed"
listing=$(cowstore ls -r --deleted /show) || report_setup_error "ls failed"
cowstore restore /show/cache/scene >/dev/null || report_setup_error "restore failed"
grep -q /show/cache/scene <<<"$listing" || report_bug "/show/cache/scene could be restored, but was not listed"
report_pass "the file is listed"
