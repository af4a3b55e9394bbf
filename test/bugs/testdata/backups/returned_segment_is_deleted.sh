#!/bin/bash
# shellcheck disable=SC2154
# backups-3: a segment is outside its store during one start that rebuilds the index. Once the operator has put it back,
# the next start deletes it, although it has the last copy of a file.
# Control: the index is deleted again before that start, so that it is rebuilt.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1 --block-servers 3 --set cycle_interval=1h
server_names=(block-server-1 block-server-2 block-server-3)
store=cluster/block-server-1/data
head -c 200000 /dev/urandom >content
cowstore put content /file >/dev/null || report_setup_error "put failed"
# A restart seals the segment.
stop_nodes block-server-1
segment_paths=("$store"/segments/*)
start_nodes block-server-1
echo later | cowstore put - /later >/dev/null || report_setup_error "put failed"
stop_nodes "${server_names[@]}"
rm -r cluster/block-server-[23]/data "$store/index"
mkdir lost+found
mv "${segment_paths[@]}" lost+found
start_nodes "${server_names[@]}"
wait_until 60 cowstore get /later - >/dev/null 2>&1 || report_setup_error "the index was not rebuilt"
stop_nodes block-server-1
mv lost+found/* "$store/segments"
! $is_control || rm -r "$store/index"
start_nodes block-server-1
is_settled() { [ ! -e "${segment_paths[0]}" ] || cowstore get /file - --timeout 2s 2>/dev/null | cmp -s content; }
wait_until 20 is_settled
cowstore get /file - --timeout 3s | cmp -s content && report_pass "/file is readable"
[ -e "${segment_paths[0]}" ] || report_bug "the start deleted ${segment_paths[0]}, which had the last copy of /file"
report_pass "the segment was kept"
