#!/bin/bash
# Trigger: a Merge of 2,000 blocks by absolute path, beside 4 writers that merge one block each by inode path.
# Expected: it commits after one repeated batch, as when all use the same path (control).
# shellcheck disable=SC1091,SC2154
source "$(dirname "$(realpath "$0")")/../common.sh"
build_client cases.go api-cases
start_cluster --set lease_ttl=5m --set retention=1h --set epoch_interval=10s --set grace_period=10m --set cycle_interval=1h
api-cases mixed-paths "$is_control"
