#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: one client begins 100 edits during a catalog outage of 3 s, beside 100 idle clients.
# Expected (O11): the waiting edits are served before later ones. The control has no idle clients.
source "$(dirname "$(realpath "$0")")/../common.sh"
build_client cases.go promise-cases
start_cluster --catalogs 1 --set lease_ttl=5m --set retention=1h
promise-cases backlog "$is_control"
