#!/bin/bash
# Trigger: 200 goroutines of a client with a timeout of 3 s saturate its link to the catalog with Stat. The control has 4.
# Expected (O11): most calls are prompt or fail. Observed: most succeed after more than 1 s.
source "$(dirname "$(realpath "$0")")/../common.sh"
build_client slow_lookups.go slow_lookups
start_cluster --catalogs 1 --proxies 0 --block-servers 3 --insecure
cowstore mkdir /directory >/dev/null || report_setup_error "mkdir failed"
worker_count=200
! $is_control || worker_count=4
read -r call_count late_count < <(slow_lookups $worker_count) || report_setup_error "the client failed"
[ $((2 * late_count)) -le "$call_count" ] || report_bug "$late_count of $call_count calls succeeded after more than 1 s"
report_pass "$late_count of $call_count calls were late"
