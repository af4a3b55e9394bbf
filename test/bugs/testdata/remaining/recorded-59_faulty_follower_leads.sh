#!/bin/bash
# Trigger: in the simulation, a follower that answers slowly or refuses handshakes receives the leadership.
# Expected (O5, O6): clients commit. Observed: 5 of 80 runs fail. The control runs only the first seed.
source "$(dirname "$(realpath "$0")")/../common.sh"
seed_count=1060
! $is_control || seed_count=1
cd "$repository" && go test ./test/simulation -run TestPermanentFault/follower_re -first-seed 1 -seed-count $seed_count ||
  report_bug "a client cannot commit beside one faulty follower"
report_pass "every run passed"
