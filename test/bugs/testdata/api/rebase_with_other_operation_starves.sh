#!/bin/bash
# Trigger: Edit(/b, Rebase) with SetAttributes(/a), beside 4 writers that rebase both files.
# Expected: it commits in its turn, as with the two paths exchanged (control).
# shellcheck disable=SC1091,SC2154
source "$(dirname "$(realpath "$0")")/../common.sh"
build_client cases.go api-cases
start_cluster --set lease_ttl=5m --set retention=1h --set epoch_interval=10s --set grace_period=10m --set cycle_interval=1h
api-cases turn-order "$is_control"
