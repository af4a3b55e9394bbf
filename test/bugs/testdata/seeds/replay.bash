# shellcheck disable=SC2154 # common.sh sets the variables.
# replay_seed reports a bug if the simulation's seed $1 fails with a message that matches $2. A later commit can change
# the seed's schedule, so a pass does not show that the bug is fixed.
replay_seed() {
  local seed=$1 output
  ! $is_control || seed=1
  output=$(cd "$repository" && go test ./test/simulation -count 1 -run 'TestCampaign$' -first-seed "$seed" -seed-count 1 2>&1) &&
    report_pass "seed=$seed passed"
  grep -q "$2" <<<"$output" || report_setup_error "$(tail -n 20 <<<"$output")"
  report_bug "$(grep -m 1 -o "$2.*" <<<"$output")"
}
