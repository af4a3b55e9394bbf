#!/usr/bin/env bash
# Measures an idle cluster on this machine: the CPU time of its nodes, and the requests that each kind of node serves.
# Usage: measure_idle.sh COWSTORE SERVER_COUNT CLIENT_COUNT [FLAG of `dev up`]...
# It needs curl and jq, and about 20 MiB of memory for each block server. AFTERWARDS is a command to run on the cluster.
# With 1,200 servers on many cores, set GOMAXPROCS=2 unless kernel.pid_max permits 40,000 threads.
set -euo pipefail
cowstore=$1 server_count=$2 client_count=$3
shift 3
readonly clients_per_process=2000 warm_up_seconds=${WARM_UP_SECONDS:-30} measured_seconds=${MEASURED_SECONDS:-30}
directory=$(mktemp -d)
export COWSTORE_CONFIG=$directory/cluster/admin.toml XDG_CACHE_HOME=$directory/cache
client_pids=()

remove_cluster() {
	((${#client_pids[@]} == 0)) || { disown -a && kill -KILL "${client_pids[@]}"; } || true
	"$cowstore" dev down --dir "$directory/cluster" >/dev/null || true
	sed -n 's/^marker_directory = "\(.*\)"/\1/p' "$directory/cluster/catalog-1/node.toml" | xargs -r rm -rf
	rm -rf "$directory"
}
trap remove_cluster EXIT

# print_request_counts SIGN prints, for each node, lines of its group, a method and SIGN times its count.
print_request_counts() {
	while read -r group _ address; do
		curl -sf "http://$address/metrics" | awk -F '"' -v group="$group" -v sign="$1" '
			/^cowstore_request_duration_seconds_count/ { split($NF, tail, " "); print group, $2, sign * tail[2] }' &
		((++started % 32)) || wait $!
	done <"$directory/nodes" | cat
}

# print_cpu_times SIGN does the same for the milliseconds of CPU time.
print_cpu_times() {
	awk -v sign="$1" -v ticks="$(getconf CLK_TCK)" '{
		group = $1; path = "/proc/" $2 "/stat"; getline < path; close(path)
		print group, "cpu_ms", sign * ($14 + $15) * 1000 / ticks
	}' "$directory/nodes"
}

"$cowstore" dev up --dir "$directory/cluster" --timeout 5m --catalogs 5 --block-servers "$server_count" \
	--capacity 64MiB --set block_size=64KiB "$@" >/dev/null
for ((remaining = client_count; remaining > 0; remaining -= clients_per_process)); do
	count=$((remaining < clients_per_process ? remaining : clients_per_process))
	# The clients connect, and then wait for a start time that the script does not reach.
	"$cowstore" bench lookup --clients $count --concurrency $count --files 1 \
		--start-at "$(date --date '1 hour' --iso-8601=seconds)" >/dev/null 2>&1 &
	client_pids+=($!)
done
sleep "$warm_up_seconds"
leader=$("$cowstore" status --json | jq -r .leader)
"$cowstore" dev ls --dir "$directory/cluster" --json | jq -r --arg leader "$leader" \
	'.[] | "\(if .name == $leader then "leader" else .role end) \(.pid) \(.metrics_address)"' >"$directory/nodes"

# The scrapes lie outside the period of the CPU times.
started=0 scrape_start=$SECONDS
print_request_counts -1 >"$directory/samples"
print_cpu_times -1 >>"$directory/samples"
sleep "$measured_seconds"
print_cpu_times 1 >>"$directory/samples"
scrape_period=$((SECONDS - scrape_start))
print_request_counts 1 >>"$directory/samples"
((${#client_pids[@]} == 0)) || kill -0 "${client_pids[@]}"

"$cowstore" status --json | jq -r '"healthy=\(.healthy) leader=\(.leader)"'
echo "per second, summed over the nodes of each group; the leader was $leader:"
awk -v cpu_period="$measured_seconds" -v scrape_period="$scrape_period" '
	{ sums[$1 " " $2] += $3 / ($2 == "cpu_ms" ? cpu_period : scrape_period) }
	END { for (key in sums) if (sums[key] >= 0.1) printf "%s %.1f\n", key, sums[key] }' "$directory/samples" | sort
eval "${AFTERWARDS:-}"
