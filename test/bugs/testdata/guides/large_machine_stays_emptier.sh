#!/bin/bash
# Trigger: one of four machines has just under a third of the capacity, and the cluster is over half full.
# Expected (P18): the loads come within 3.5% of capacity. Observed: nothing moves. In the control, the machines are equal.
source "$(dirname "$(realpath "$0")")/../common.sh"
get_load_difference() { cowstore server ls --json | jq 'map(1000 * .used_bytes / .capacity_bytes) | max - min | floor'; }
is_balanced() { [ "$(get_load_difference)" -le 50 ]; }

capacity_mib=95
if $is_control; then capacity_mib=64; fi
start_cluster --catalogs 1 --capacity 64MiB --set lease_ttl=60s
stop_nodes block-server-4
sed -i "s/^capacity = .*/capacity = $((capacity_mib << 20))/" cluster/block-server-4/node.toml
start_nodes block-server-4
cowstore status --wait --timeout 60s >/dev/null || report_setup_error "the cluster did not become healthy"
sleep 3 # The empty partitions move meanwhile.
mkdir files && head -c 54M /dev/urandom | split -b 256K - files/ && cowstore put -r files /files || report_setup_error "put failed"
wait_until "${BALANCE_SECONDS:-12}" is_balanced && report_pass "the loads are balanced"
cowstore server ls
report_bug "the loads differ by $(get_load_difference) thousandths of capacity"
