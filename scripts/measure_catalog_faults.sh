#!/usr/bin/env bash
# Runs `bench catalog` on a local cluster through an overload, a paused proxy and a killed leader, and prints a line for
# each phase. It pins the replicas, the proxies and the clients to separate cores of a 32-core machine, and needs jq.
# Usage: measure_catalog_faults.sh COWSTORE PROXY_COUNT [COMMITS_PER_SECOND [CLIENT_COUNT [OVERLOAD_FACTOR]]]
set -euo pipefail
readonly cowstore=$1 proxy_count=$2 rate=${3:-3000} client_count=${4:-6000} overload_factor=${5:-5}
readonly process_count=4 phase_seconds=8
directory=$(mktemp -d)
export COWSTORE_CONFIG=$directory/cluster/admin.toml XDG_CACHE_HOME=$directory/cache
bench_pids=()

list_nodes() { "$cowstore" dev ls --dir "$directory/cluster" --json; }

remove_cluster() {
	kill -KILL "${bench_pids[@]}" "${paused_pid:-}" 2>/dev/null || true
	"$cowstore" dev down --dir "$directory/cluster" >/dev/null 2>&1 || true
	sed -n 's/^marker_directory = "\(.*\)"/\1/p' "$directory/cluster/catalog-1/node.toml" | xargs -r rm -rf
	rm -rf "$directory"
}
trap remove_cluster EXIT

# pin_nodes ROLE FIRST_CORE CORE_COUNT gives each node of ROLE its own cores.
pin_nodes() {
	local core=$2 pid
	for pid in $(list_nodes | jq --arg role "$1" '.[] | select(.role == $role).pid'); do
		taskset -a -pc "$core-$((core + $3 - 1))" "$pid" >/dev/null
		core=$((core + $3))
	done
}

# run_phase NAME FACTOR offers FACTOR times the rate.
run_phase() {
	echo $((rate * $2 / process_count)) >"$directory/rate.new"
	mv "$directory/rate.new" "$directory/rate"
	echo "$1 $(date +%s%3N)" >>"$directory/phases"
	sleep $phase_seconds
}

ulimit -n "$(ulimit -Hn)"
proxy_flags=()
if "$cowstore" dev up --help | grep -q -- --proxies; then proxy_flags=(--proxies "$proxy_count"); fi
"$cowstore" dev up --dir "$directory/cluster" --block-servers 3 "${proxy_flags[@]}" >/dev/null
pin_nodes catalog 0 2
pin_nodes proxy 6 2
echo $((rate / process_count)) >"$directory/rate"
start_time=$(($(date +%s) + 8))
for index in $(seq $process_count); do
	taskset -c 14-31 "$cowstore" bench catalog --clients $((client_count / process_count)) --files 10000 --seed "$index" \
		--rate $((rate * overload_factor / process_count)) --rate-file "$directory/rate" --duration 2m --keep-files \
		--start-at "$(date --date "@$start_time" --iso-8601=seconds)" --latency-log "$directory/$index.csv" >/dev/null 2>&1 &
	bench_pids+=($!)
done
sleep $((start_time - $(date +%s)))
run_phase start 1
run_phase steady 1
run_phase overload "$overload_factor"
run_phase after-overload 1
if ((proxy_count > 0)); then
	paused_pid=$(list_nodes | jq '.[] | select(.name == "proxy-1").pid')
	kill -STOP "$paused_pid"
fi
run_phase paused-proxy 1
leader=$("$cowstore" status --json | jq -r .leader) || true
kill -KILL "$(list_nodes | jq --arg name "${leader:-catalog-1}" '.[] | select(.name == $name).pid')"
run_phase killed-leader 1
run_phase end 1
sleep 2

python3 - "$directory" $phase_seconds <<'PYTHON'
import bisect, collections, glob, sys

directory, phase_seconds = sys.argv[1], int(sys.argv[2])
names, start_times = zip(*((name, int(time)) for name, time in map(str.split, open(f"{directory}/phases"))))
latencies, failure_counts = collections.defaultdict(list), collections.Counter()
for path in glob.glob(f"{directory}/*.csv"):
    for end_ms, kind, latency_us, succeeded in (line.split(",") for line in open(path) if line.endswith("e\n")):
        start_ms = int(end_ms) - int(latency_us) // 1000
        if start_ms < start_times[-1] + 1000 * phase_seconds:
            key = names[max(bisect.bisect(start_times, start_ms) - 1, 0)], kind == "read"
            if succeeded == "true\n":
                latencies[key].append(int(latency_us) / 1000)
            else:
                failure_counts[key] += 1
print("by start time; for commits, then reads: succeeded/s, within the limit/s, p50 ms, p99 ms, failed")
for name in names:
    print(f"{name:15}", end="")
    for is_read, limit_ms in (False, 500), (True, 100):
        values = sorted(latencies[name, is_read]) or [0]
        print(f" | {len(values) // phase_seconds:6} {bisect.bisect(values, limit_ms) // phase_seconds:6}",
              f"{values[len(values) // 2]:6.1f} {values[len(values) * 99 // 100]:6.0f} {failure_counts[name, is_read]:5}", end="")
    print()
PYTHON
