#!/bin/bash
# Trigger: a program built with v0.1.0 edits two contended files with Rebase in one transaction, under an upgraded leader.
# Expected (U2, GO9): it commits promptly, as under a leader of v0.1.0 (the control). Observed: 100 commits overtake it.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../upgrade/releases.bash"
mkdir -p library/cmd/rebase
{ git -C "$repository" archive 92efd84 | tar -x -C library && cp "$script_directory/rebase.go" library/cmd/rebase &&
  CGO_ENABLED=0 go build -C library -trimpath -buildvcs=false -o "$work_directory/bin/rebase" ./cmd/rebase; } ||
  report_setup_error "cannot build rebase.go with v0.1.0"
start_cluster --catalogs 1 --block-servers 3 --set cycle_interval=1h --set lease_ttl=5m
$is_control || restart_nodes cowstore catalog-1 || report_setup_error "the upgraded replica is not ready"
cowstore-v0.1.0 status --wait --timeout 60s >/dev/null || report_setup_error "the cluster is not healthy"
for _ in 1 2 3 4; do
  summary=$(rebase)
  case $? in
    0) ;;
    1) report_bug "$summary";;
    *) report_setup_error "$summary";;
  esac
done
report_pass "$summary"
