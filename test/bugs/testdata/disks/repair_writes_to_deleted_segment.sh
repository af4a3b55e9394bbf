#!/bin/bash
# Trigger: the active segment of a running server is deleted before any read has opened it; scrub_interval has its default.
# `verify --data` finds the damage, and the status becomes healthy. Then that server restarts while the others are down.
# Expected (P2, P12, G20): each repair makes durable copies, as it does if the server restarts at once (the control).
# Observed: repair appends to the deleted segment, the status is healthy, and the server has no copy.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1 --block-servers 3 --set cycle_interval=2h
# The first scrub and GC cycle would open the segments.
sleep 5; head -c 4M /dev/urandom > file
cowstore put file /file >/dev/null || report_setup_error "put failed"
server=block-server-1
[ -n "$(find "cluster/$server" -name '*.segment' -print -delete)" ] || report_setup_error "$server has no segment"
if $is_control; then stop_nodes $server; start_nodes $server; fi
cowstore verify --data 2>&1 | grep -E '^/file|^Checked' | cut -c1-210; sleep 15
cowstore status --wait --json | jq -ce '{healthy, under_replicated_blocks} | select(.healthy)' || report_setup_error "the cluster is unhealthy"
grep -c 'segment file was removed' cluster/$server/node.log; du -k cluster/$server/data/segments/*
stop_nodes block-server-{1,2,3}; start_nodes $server
cowstore get /file - --timeout 8s | cmp -s - file || report_bug "$server has no copy, after its repair and a healthy status"
report_pass "$server has the file"
