#!/bin/bash
# shellcheck disable=SC2154
# Trigger: writes hang on the file system of the last running replica, and reads work.
# Expected (BR4): `catalog backup` writes an unconfirmed backup, as in v0.2.0. The control freezes nothing.
source "$(dirname "$(realpath "$0")")/../common.sh"
mkdir disk
{ truncate -s 2G image && mkfs.ext4 -q image && mount -o loop image disk; } || report_pass "no loop device is available"
add_cleanup "umount -l '$work_directory/disk'"
start_cluster
cowstore mkdir /directory || report_setup_error "mkdir failed"
stop_nodes catalog-{1..3}
mv cluster/catalog-1/data disk/data && ln -s "$PWD/disk/data" cluster/catalog-1/data
start_nodes catalog-1
wait_until 60 cowstore catalog backup first --timeout 2s || report_setup_error "no backup was written before the freeze"
add_cleanup "fsfreeze -u '$work_directory/disk'"
$is_control || fsfreeze -f disk
timeout 12 cowstore catalog backup second --timeout 2s || report_bug "catalog backup failed beside a frozen file system"
report_pass "the backup was written"
