#!/bin/bash
# shellcheck disable=SC2154
# checks-2: one file has lost its tree. A block server is killed, and unrelated small files are then deleted. That
# server keeps their space for as long as the lost file exists (G10).
# Control: the lost file is deleted first.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../recovery/catalog_functions.sh"
start_cluster --catalogs 1 --block-servers 3 --set block_size=4MiB --set retention=0s --set grace_period=0s \
  --set cycle_interval=400ms --set lease_ttl=2m
get_allocated_kibibytes() { find "cluster/$1" -name '*.segment' -printf '%k\n' 2>/dev/null | awk '{ sum += $1 } END { print sum + 0 }'; }
has_freed_space() { [ "$(get_allocated_kibibytes "$1")" -lt 12000 ]; }
get_swept_cycle() { cowstore gc status --json | jq .swept_cycle; }
has_swept() { [ "$(get_swept_cycle)" -ge "$1" ]; }

head -c 5M /dev/urandom | cowstore put - /lost >/dev/null || report_setup_error "put failed"
stop_nodes block-server-{1..3}
erase_disks block-server-{1..3}
start_nodes block-server-{1..3}
! $is_control || cowstore rm /lost >/dev/null
mkdir small
for index in {10..39}; do for kind in a.deleted b.deleted c.deleted kept; do head -c 40K /dev/urandom >"small/$index.$kind"; done; done
for copy in 1 2 3 4; do cowstore put -r small "/small$copy" >/dev/null || report_setup_error "put -r failed"; done
kill_nodes block-server-1
start_nodes block-server-1
cowstore rm /small{1..4}/{10..39}.{a,b,c}.deleted >/dev/null || report_setup_error "rm failed"
wait_until 120 has_freed_space block-server-2 || report_setup_error "the server that was not killed freed no space"
wait_until 120 has_swept $(($(get_swept_cycle) + 10)) || report_setup_error "the servers did not sweep 10 more cycles"
wait_until 4 has_freed_space block-server-1 ||
  report_bug "the killed server has $(get_allocated_kibibytes block-server-1) KiB, and another $(get_allocated_kibibytes block-server-2) KiB"
report_pass "the killed server has $(get_allocated_kibibytes block-server-1) KiB"
