#!/bin/bash
# Trigger: a transaction calls WaitForTurn, then edits a contended file with Merge. The control leaves out WaitForTurn.
# Expected (O12): a prompt commit, because no other writer is active. Observed: it waits 20 s for its own turn to expire.
source "$(dirname "$(realpath "$0")")/../common.sh"
build_client merge_in_turn.go merge-in-turn
start_cluster --catalogs 1 --set lease_ttl=5m --set cycle_interval=1h
summary=$(timeout 120 merge-in-turn "$is_control")
case $? in
  0) report_pass "$summary";;
  1) report_bug "$summary";;
  *) report_setup_error "$summary";;
esac
