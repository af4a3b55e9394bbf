#!/usr/bin/env bash
# Runs the studio workload on a new local cluster while the leader and then a block server are killed and restarted.
# Prints the benchmark's report and the stores' allocated MiB: before, at the peak, and after everything is deleted.
#
# Usage: soak.sh COWSTORE NEW_DIRECTORY BLOCK_SIZE SECONDS [BENCH_FLAG]...
set -euo pipefail
# shellcheck source=scripts/scaled_settings.sh
source "$(dirname "$0")/scaled_settings.sh"
cowstore=$1 directory=$2 block_size=$3 seconds=$4
shift 4
export COWSTORE_CONFIG=$directory/admin.toml

measure_stores() { du -smc "$directory"/block-server-*/data 2>/dev/null | tail -n 1 | cut -f 1 || true; }
get_leader() { "$cowstore" status --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["leader"])'; }
restart_node() {
  kill -KILL "$("$cowstore" dev ls --dir "$directory" | awk -v name="$1" '$1 == name { print $3 }')"
  sleep 5
  "$cowstore" dev start "$1" --dir "$directory" >/dev/null
  echo "killed and restarted $1"
}

"$cowstore" dev up --dir "$directory" --set "block_size=$block_size" "${scaled_settings[@]}" >/dev/null
trap '"$cowstore" dev down --dir "$directory" >/dev/null' EXIT
echo "idle_mib=$(measure_stores)"

"$cowstore" bench studio --duration "${seconds}s" --json "$@" >"$directory/report.json" 2>"$directory/bench.log" &
bench_pid=$!
while kill -0 $bench_pid 2>/dev/null; do measure_stores; sleep 5; done >"$directory/allocated_mib" &
until grep -q 'load started' "$directory/bench.log"; do kill -0 $bench_pid; sleep 0.2; done
sleep $((seconds / 3))
restart_node "$(get_leader)"
sleep $((seconds / 4))
restart_node block-server-2
wait $bench_pid || echo "bench failed: $(cat "$directory/bench.log")"

tr -d ' \n' <"$directory/report.json"
echo
echo "allocated_mib_every_5s=$(paste -sd , "$directory/allocated_mib")"
sleep 30
echo "final_mib=$(measure_stores)"
"$cowstore" gc status
wait $bench_pid
