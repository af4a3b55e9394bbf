#!/usr/bin/env bash
# Offers studio at each of several rates to a new development cluster with many servers and clients, at 64 KiB blocks.
# Prints the rate of the publishes that have ended, and the percentage of each kind that succeeded within its limit.
#
#   scripts/benchmark-quiet-clients.sh 300 600 1200
#
#   COWSTORE       the binary (default bin/cowstore)
#   SERVER_COUNT   block servers (default 100)
#   PROCESS_COUNT  processes of 250 clients (default 12)
#   STEP_SECONDS   the measured time at each rate, which follows 5 s that are not (default 15)
set -euo pipefail
cowstore=$(realpath "${COWSTORE:-bin/cowstore}")
process_count=${PROCESS_COUNT:-12} step_seconds=${STEP_SECONDS:-15} max_rate=${*: -1}
directory=$(mktemp -d)
export COWSTORE_CONFIG=$directory/cluster/admin.toml

remove_cluster() {
	local pids
	pids=$(jobs -p)
	disown -a
	xargs -r kill -KILL <<<"$pids"
	"$cowstore" dev down --dir "$directory/cluster" >/dev/null
	rm -rf "$directory"
}
trap remove_cluster EXIT

set_rate() {
	echo "$(($1 / process_count))" >"$directory/rate.new"
	mv "$directory/rate.new" "$directory/rate"
}

# print_timely_share RATE START_MS END_MS counts the operations that were scheduled between those times.
print_timely_share() {
	awk -F, -v rate="$(($1 / process_count * process_count))" -v start="$2" -v end="$3" '
		BEGIN { limit["publish"] = 500000; limit["read"] = 100000 }
		{ scheduled = $1 - $3 / 1000 }
		scheduled >= start && scheduled < end { total[$2]++; timely[$2] += $4 == "true" && $3 <= limit[$2] }
		END {
			printf "offered=%d/s ended=%.0f/s timely_publishes=%.1f%% timely_reads=%.1f%%\n", rate,
				total["publish"] * 1000 / (end - start), 100 * timely["publish"] / (total["publish"] + !total["publish"]),
				100 * timely["read"] / (total["read"] + !total["read"])
		}' "$directory"/latency-*.csv
}

"$cowstore" dev up --dir "$directory/cluster" --block-servers "${SERVER_COUNT:-100}" --set block_size=64KiB \
	--set epoch_interval=2s --set lease_ttl=30s --set retention=5s --set grace_period=5s --set cycle_interval=20s >/dev/null
set_rate 0
for index in $(seq "$process_count"); do
	"$cowstore" bench studio --clients 250 --file-size 64MiB --rate $((max_rate / process_count)) --duration 1h \
		--rate-file "$directory/rate" --seed "$index" --latency-log "$directory/latency-$index.csv" \
		>/dev/null 2>"$directory/log-$index" &
	until grep -qs 'load started' "$directory/log-$index"; do
		kill -0 $!
		sleep 0.1
	done
done
steps=()
for rate in "$@"; do
	set_rate "$rate"
	sleep 5
	start_ms=$(date +%s%3N)
	sleep "$step_seconds"
	steps+=("$rate $start_ms $(date +%s%3N)")
done
set_rate 0
sleep 3
for step in "${steps[@]}"; do
	# shellcheck disable=SC2086 # step holds three arguments.
	print_timely_share $step
done
