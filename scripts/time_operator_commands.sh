#!/usr/bin/env bash
# Times the operator's commands on the cluster of $COWSTORE_CONFIG, beside `bench studio`. The cluster needs racks.
# Usage: time_operator_commands.sh COWSTORE [PUBLISHES_PER_SECOND]
set -euo pipefail
cowstore=$1 rate=${2:-100}
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

# time_command COUNT ARGUMENT... prints the milliseconds of each run, and the lines of the last output.
time_command() {
	local count=$1 start_time milliseconds=()
	shift
	while ((count--)); do
		start_time=${EPOCHREALTIME/./}
		"$cowstore" "$@" >"$directory/output" 2>&1 || milliseconds+=("exit=$?")
		milliseconds+=($(((${EPOCHREALTIME/./} - start_time) / 1000)))
	done
	echo "$*: ${milliseconds[*]} ms, $(wc -l <"$directory/output") lines"
}

echo "$rate" >"$directory/rate"
"$cowstore" bench studio --json --rate "$rate" --rate-file "$directory/rate" --duration 1h --files 64 --file-size 32MiB \
	>"$directory/report" 2>"$directory/messages" &
until grep -qs 'load started' "$directory/messages"; do kill -0 $! && sleep 0.2; done
rack=$("$cowstore" status --json | jq -r '.nodes[-1].rack')
time_command 8 df
grep -E 'Used|margin|warning' "$directory/output" || true
time_command 3 status
time_command 3 store ls
time_command 3 repair status
time_command 1 top
time_command 1 server maintenance --rack "$rack" --for 1m
time_command 1 server maintenance --rack "$rack" --end
rm "$directory/rate"
wait $!
jq -c '{publishes_per_s, publish_p99_ms, error_count}' "$directory/report"
