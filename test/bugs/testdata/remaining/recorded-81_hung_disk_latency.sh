#!/usr/bin/env bash
# recorded-81: beside a hung disk, the slowest publish exceeds the 3 s that the test first required, in about 1 run of 10.
# The runs are not deterministic, so four processes repeat the test until one misses the limit, for at most 45 s.
source "$(dirname "$(realpath "$0")")/../common.sh"
(cd "$repository" && CGO_ENABLED=0 go test -c -o "$work_directory/harddisk.test" ./test/harddisk) || report_setup_error "cannot build the test"
test_name=TestPutsLeaveHungDiskForAnotherOfTheSameServer
! $is_control || test_name=TestStudioStaysWithinLimits
deadline=$((SECONDS + 45))
for seed in 1 3 8 8; do
  while [ $SECONDS -lt $deadline ] && [ ! -e "$work_directory/failure" ]; do
    output=$(GOMAXPROCS=1 "$work_directory/harddisk.test" -test.run $test_name -hung-disk-latency -seed $seed 2>&1) ||
      echo "$output" > "$work_directory/failure"
  done &
done
wait
[ -e "$work_directory/failure" ] || report_pass "every run met the latency limits"
message=$(grep -o '"[0-9.]*" is not less than .*' "$work_directory/failure") || report_setup_error "$(cat "$work_directory/failure")"
report_bug "latency in milliseconds beside a hung disk: $message"
