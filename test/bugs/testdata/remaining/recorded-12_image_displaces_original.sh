#!/bin/bash
# Trigger: a server's store is copied since its last start. While that server is stopped, another one starts with the image.
# Expected (P11): the older image goes offline. Observed: the original does. The control starts the original first.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1
cowstore status --wait --timeout 60s >/dev/null || report_setup_error "the cluster is not healthy"
process_id=$(get_pid block-server-1)
kill -STOP "$process_id"; sleep 1; cp -a cluster/block-server-1/data image; kill -CONT "$process_id"
head -c 4M /dev/urandom | cowstore put - /file >/dev/null || report_setup_error "put failed"
stop_nodes block-server-{1,2}
printf '\n[[stores]]\ndirectory = "%s"\n' "$PWD/image" >> cluster/block-server-2/node.toml
! $is_control || start_nodes block-server-1
sleep 3; start_nodes block-server-2; sleep 5
$is_control || start_nodes block-server-1
has_store_error() { cowstore server ls --json | jq -e ".[$1].store_errors | length > 0" >/dev/null; }
has_any_store_error() { has_store_error 0 || has_store_error 1; }
wait_until 30 has_any_store_error || report_setup_error "neither store went offline"
! has_store_error 0 || report_bug "the original store is offline, and its older image serves"
report_pass "the image is offline"
