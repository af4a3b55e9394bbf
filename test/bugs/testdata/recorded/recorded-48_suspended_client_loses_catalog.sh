#!/bin/bash
# Trigger: a mount is suspended while the catalog's only replica is replaced by one at another address.
# Expected (C19): it works when it resumes. In the control it keeps running.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../recovery/catalog_functions.sh"
start_cluster --catalogs 1
start_mount a --timeout 10s
$is_control || kill -STOP "$mount_pid"
address=$(get_free_address)
cowstore init catalog replacement --dir cluster --address "$address" --metrics-address 127.0.0.1:0 || report_setup_error "init failed"
cowstore catalog run --config cluster/replacement/node.toml >replacement.log 2>&1 &
add_cleanup "kill -KILL $!"
cowstore catalog add replacement "$address" && sleep 3 && cowstore catalog remove catalog-1 || report_setup_error "the replacement failed"
stop_nodes catalog-1
kill -CONT "$mount_pid"
mkdir a/directory || report_bug "the mount cannot find the catalog"
report_pass "the mount works"
