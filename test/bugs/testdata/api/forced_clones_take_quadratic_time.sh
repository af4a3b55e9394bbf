#!/bin/bash
# Trigger: one transaction renames a directory and replaces its 3,000 files with forced clones.
# Expected: it commits in about a second, as when the rename is committed first (control).
# shellcheck disable=SC1091,SC2154
source "$(dirname "$(realpath "$0")")/../common.sh"
build_client cases.go api-cases
start_cluster --set lease_ttl=5m --set retention=1h --set epoch_interval=10s --set grace_period=10m --set cycle_interval=1h
api-cases forced-clones "$is_control"
