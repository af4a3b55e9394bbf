#!/usr/bin/env bash
# Measures the catalog alone, with TLS. Each case gets a new cluster on this machine, and prints one line.
#
# Usage: benchmark-catalog.sh COWSTORE SECONDS CASE...
#
#   clone-N   N writers
#   hot-file  64 writers
#   commit    1,024 clients
#   lookup    2,048 clients
#   target    10,000 clients offer 6,000 commits and 40,000 lookups a second, after a warm-up in which they connect
set -euo pipefail
cowstore=$1 seconds=$2
shift 2
readonly process_count=4 warm_up_seconds=6

run_bench() { "$cowstore" --config "$directory/cluster/admin.toml" bench --json --duration "${seconds}s" "$@"; }

# One process cannot generate the load. They create 280,000 files, and then start together.
run_processes() {
  local start_time
  start_time=$(date --date '4 seconds' --iso-8601=seconds)
  for index in $(seq "$process_count"); do
    GOMAXPROCS=8 run_bench "${@//INDEX/$index}" --files 70000 --seed "$index" --start-at "$start_time" &
  done
  wait
}

print_percentiles() {
  local start_milliseconds
  start_milliseconds=$(head -qn 1 "$directory"/*.csv | cut -d , -f 1 | sort -n | tail -n 1)
  for kind in publish read; do
    awk -F , -v kind="$kind" -v start=$((start_milliseconds + 1000 * warm_up_seconds)) \
      '$2 == kind && $1 - $3 / 1000 >= start { print ($4 == "true" ? $3 : 1e9) }' "$directory"/*.csv | sort -n |
      awk -v kind="$kind" '{ ms[NR] = $1 / 1000 }
        END { printf " warm %s: p50=%.1f p99=%.1f", kind, ms[int(NR / 2)], ms[int(NR * 0.99)] }'
  done
}

run_load() {
  case $1 in
  clone-*) run_bench clone --file-size 1MiB --concurrency "${1#clone-}" ;;
  hot-file) run_bench hot-file ;;
  commit) run_processes commit --clients 256 --concurrency 256 ;;
  lookup) run_processes lookup --clients 512 --concurrency 512 ;;
  target)
    seconds=$((seconds + warm_up_seconds))
    run_processes catalog --clients 2500 --rate 1500 --latency-log "$directory/INDEX.csv"
    ;;
  *) echo "case \"$1\" is unknown" >&2 && return 2 ;;
  esac
}

run_case() (
  directory=$(mktemp -d)
  trap '"$cowstore" dev down --dir "$directory/cluster" >/dev/null; rm -rf "$directory"' EXIT
  "$cowstore" dev up --dir "$directory/cluster" --set block_size=64KiB --set epoch_interval=1s --set lease_ttl=30s \
    --set retention=2s --set grace_period=2s --set cycle_interval=10s >/dev/null
  run_load "$1" | jq -js --arg name "$1" '
    "\($name): publishes/s=\(map(.publishes_per_s) | add | round) reads/s=\(map(.reads_per_s) | add | round)",
    " p99=\(map(.publish_p99_ms, .read_p99_ms) | max | round) errors=\(map(.error_count + .mismatch_count) | add)"'
  if [[ $1 == target ]]; then
    print_percentiles
  fi
  echo
)

for name in "$@"; do
  run_case "$name"
done
