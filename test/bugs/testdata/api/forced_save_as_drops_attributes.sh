#!/bin/bash
# Trigger: SaveAs with Force gives a clone an absent path.
# Expected: it has the mode and extended attributes of its source, as with IfAbsent (control).
# shellcheck disable=SC1091,SC2154
source "$(dirname "$(realpath "$0")")/../common.sh"
build_client cases.go api-cases
start_cluster --set lease_ttl=5m --set retention=1h --set epoch_interval=10s --set grace_period=10m --set cycle_interval=1h
api-cases save-as "$is_control"
