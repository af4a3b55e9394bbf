#!/usr/bin/env bash
# Runs a range of simulation seeds, one process on each core, and lists those that fail or take over 200 s.
# Build TEST_BINARY with `go test -c ./test/simulation`. LOG_DIRECTORY gets SEED.passed or SEED.failed for each seed.
# A second run skips the seeds that have passed. OMP_NUM_THREADS limits the processes.
#
# Usage: run-seeds.sh TEST_BINARY FIRST_SEED LAST_SEED LOG_DIRECTORY [TEST_PATTERN]
set -euo pipefail
test_binary=$(realpath "$1") first_seed=$2 last_seed=$3 log_directory=$4 test_pattern=${5:-TestCampaign}
export test_binary log_directory test_pattern

run_seed() {
  local log=$log_directory/$1
  [[ -e $log.passed ]] && return
  rm -f "$log.failed"
  if GOMAXPROCS=1 "$test_binary" -test.run "$test_pattern" -test.v -test.timeout 200s -first-seed "$1" -seed-count 1 \
    >"$log.running" 2>&1; then
    mv "$log.running" "$log.passed"
  else
    mv "$log.running" "$log.failed"
    echo "seed $1: $(grep -E -o -m 1 '(at time=|panic: ).{0,300}' "$log.failed")"
    return 1
  fi
}
export -f run_seed

count_logs() { find "$log_directory" -name "*.$1" | wc -l; }

mkdir -p "$log_directory"
trap 'echo "passed_count=$(count_logs passed) failed_count=$(count_logs failed) seconds=$SECONDS"' EXIT
# shellcheck disable=SC2016 # The child shell expands $1.
seq "$first_seed" "$last_seed" | xargs -r -n 1 -P "$(nproc)" bash -c 'run_seed "$1"' run_seed
