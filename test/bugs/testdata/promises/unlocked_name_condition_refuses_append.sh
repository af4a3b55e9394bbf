#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: an append with MergeAppends and RequireUnlockedName follows a concurrent append.
# Expected (GO10): it commits. The control has no such condition.
source "$(dirname "$(realpath "$0")")/../common.sh"
build_client cases.go promise-cases
start_cluster --catalogs 1 --set lease_ttl=5m --set retention=1h
promise-cases append "$is_control"
