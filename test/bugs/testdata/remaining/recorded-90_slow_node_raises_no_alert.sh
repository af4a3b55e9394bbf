#!/bin/bash
# Trigger: in the simulation, a node delays each request by up to 2 minutes. The control's node answers no request.
# Expected (O6): an alert names the node within 30 s. Observed: none does.
source "$(dirname "$(realpath "$0")")/../common.sh"
(cd "$repository" && CGO_ENABLED=0 go test -c -o "$work_directory/simulation.test" ./test/simulation) || report_setup_error "cannot build the test"
fault_name=responding_slowly
! $is_control || fault_name=without_incoming_calls
for seed in 1 2 3; do
  output=$(./simulation.test -test.run "TestStatusFollowsAFault/$fault_name" -require-every-alert -first-seed $seed 2>&1) && continue
  message=$(grep -m 1 -o 'the status is not reporting [^:]*' <<<"$output") || report_setup_error "$output"
  report_bug "seed $seed: $message"
done
report_pass "an alert named the node in every run"
