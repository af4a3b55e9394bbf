#!/bin/bash
# Trigger: the destination of a Rename with SourceVersion exists, and an earlier operation has moved its source.
# Expected: the conflict describes the destination and matches fs.ErrExist.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$(realpath "$0")")/../common.sh"
build_client cases.go api-cases
start_cluster --set lease_ttl=5m --set retention=1h --set epoch_interval=10s --set grace_period=10m --set cycle_interval=1h
api-cases rename-conflict "$is_control"
