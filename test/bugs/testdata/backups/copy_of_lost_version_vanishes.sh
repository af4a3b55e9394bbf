#!/bin/bash
# shellcheck disable=SC2154
# backups-4: after a restore, a program still reads a lost version through its descriptor. A copy of it on the same mount
# is refused at close, and leaves no recovery name, local copy or log record.
# Control: the backup has the version.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../recovery/catalog_functions.sh"
catalog_names=(catalog-1)
start_cluster --catalogs 1 --set cycle_interval=1h
start_mount mount
head -c 400000 /dev/urandom >content
cowstore catalog backup catalog.backup >/dev/null && cp content mount/scene || report_setup_error "no backup or no file"
! $is_control || cowstore catalog backup catalog.backup >/dev/null
# The descriptor belongs to a process of its own, so that no node inherits it.
{ exec sleep 600; } <mount/scene &
holder_pid=$!
add_cleanup "kill $holder_pid"
wait_until 30 cmp -s "/proc/$holder_pid/fd/0" content || report_setup_error "the file is not open"
restore_catalog catalog.backup
python3 -c '
import os, sys
source, destination = os.open(sys.argv[1], os.O_RDONLY), os.open("mount/rescued", os.O_WRONLY | os.O_CREAT)
assert os.pread(source, 1 << 20, 0) == open("content", "rb").read()
print("copied_bytes", os.copy_file_range(source, destination, 1 << 20), flush=True)
os.close(destination)' "/proc/$holder_pid/fd/0" >copy.log 2>&1
grep -q 'copied_bytes 400000' copy.log || report_pass "copy_file_range did not accept the data"
cowstore get /rescued - 2>/dev/null | cmp -s content && report_pass "the copy is stored"
[ -z "$(find recovery -path '*cowstore-recovered-*' -type f)" ] || report_pass "the data is in a local copy"
report_bug "the copy is nowhere: $(tail -1 copy.log)"
