#!/bin/bash
# Trigger: under an upgraded leader, a program built with v0.1.0 rebases two files, and then has a conflict at a third.
# Expected (U2, O12): other writers proceed, as under a leader of v0.1.0 (the control). Observed: they wait for 2 s.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../upgrade/releases.bash"
mkdir -p library/cmd/abort
{ git -C "$repository" archive 92efd84 | tar -x -C library && cp "$script_directory/abort.go" library/cmd/abort &&
  CGO_ENABLED=0 go build -C library -trimpath -buildvcs=false -o "$work_directory/bin/abort" ./cmd/abort; } ||
  report_setup_error "cannot build abort.go with v0.1.0"
start_cluster --catalogs 1 --block-servers 3 --set cycle_interval=1h --set lease_ttl=5m
$is_control || restart_nodes cowstore catalog-1 || report_setup_error "the upgraded replica is not ready"
cowstore-v0.1.0 status --wait --timeout 60s >/dev/null || report_setup_error "the cluster is not healthy"
summary=$(abort)
case $? in
  0) report_pass "$summary";;
  1) report_bug "$summary";;
  *) report_setup_error "$summary";;
esac
