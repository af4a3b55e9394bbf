#!/usr/bin/env bash
# Runs workloads on a new development cluster and prints one line of figures for each. It needs only jq and the public
# commands of the binary, so it also measures older versions. Use taskset to restrict everything to some cores.
#
#   scripts/benchmark.sh disk publish "studio --rate 1000 --duration 30s"
#
# Each argument holds the arguments of one `cowstore bench`, or is "disk" for the disk's sequential write rate.
#
#   COWSTORE       the binary (default bin/cowstore)
#   BLOCK_SIZE     the cluster's block_size (default 64KiB)
#   CLUSTER_FLAGS  more flags for `cowstore dev up`, such as --insecure
#   DURING_LOAD    a command to run when the timed part begins, such as a profiler or a fault. It gets COWSTORE,
#                  COWSTORE_CONFIG, CLUSTER_DIRECTORY and BENCH_PID.
#   JSON_OUTPUT    a file to which the complete result of each workload is appended
#   TMPDIR         the parent of the cluster's directory, and so the disk that is measured
set -euo pipefail
# shellcheck source=scripts/scaled_settings.sh
source "$(dirname "$0")/scaled_settings.sh"

COWSTORE=$(realpath "${COWSTORE:-bin/cowstore}")
work_directory=$(mktemp -d)
export COWSTORE CLUSTER_DIRECTORY=$work_directory/cluster COWSTORE_CONFIG=$work_directory/cluster/admin.toml
trap '"$COWSTORE" dev down --dir "$CLUSTER_DIRECTORY" >/dev/null; rm -rf "$work_directory"' EXIT

start_cluster() {
	# shellcheck disable=SC2086 # CLUSTER_FLAGS holds several words.
	"$COWSTORE" dev up --dir "$CLUSTER_DIRECTORY" --json --set "block_size=${BLOCK_SIZE:-64KiB}" \
		"${scaled_settings[@]}" \
		${CLUSTER_FLAGS:-} >/dev/null
}

# Six writers, like the six block servers, each append 512 MiB in direct, synced writes of 4 MiB.
measure_disk() {
	local start=$EPOCHREALTIME writer
	for writer in 1 2 3 4 5 6; do
		dd if=/dev/zero of="$work_directory/disk-$writer" bs=4M count=128 oflag=direct,dsync status=none &
	done
	wait
	jq -nr "\"disk: write_MB/s=\(6 * 128 * 4.194304 / ($EPOCHREALTIME - $start) | round)\""
	rm "$work_directory"/disk-*
}

# Prints the CPU seconds so far and the peak resident memory of each running process.
sample_processes() {
	local role pid
	while read -r role pid; do
		awk -v role="$role" -v pid="$pid" -v now="$EPOCHREALTIME" -v tick_rate="$(getconf CLK_TCK)" '
			NR == 1 { cpu = ($14 + $15) / tick_rate }
			/^VmHWM/ { printf "{\"role\":\"%s\",\"pid\":%d,\"time\":%s,\"cpu\":%f,\"rss\":%d}\n", role, pid, now, cpu, $2 / 1024 }
		' "/proc/$pid/stat" "/proc/$pid/status" 2>/dev/null || true
	done <"$work_directory/processes"
}

# Adds to the workload's report the cores that each role used during the load, and its largest process in MiB.
combine_results() {
	jq -c --arg workload "$1" --slurpfile samples "$work_directory/samples" '
		($samples[0].time + .duration_s) as $load_end
		| ($samples | map(select(.time <= $load_end)) | group_by(.pid) | map(select(length > 1)
			| last + {cores: ((last.cpu - first.cpu) / (last.time - first.time))}) | group_by(.role)) as $roles
		| {$workload} + . + {
			cores: ($roles | map({(first.role): (map(.cores) | add)}) | add),
			peak_rss_mib: ($roles | map({(first.role): (map(.rss) | max)}) | add)
		}' "$work_directory/report"
}

format_result() {
	jq -r '
		def format_number: if . >= 100 then round else . * 10 | round / 10 end;
		def format_roles: [.client, ."block-server", .catalog] | map(. // 0 | format_number) | join("/");
		def format_rate(name; rate; p50; p99):
			select(rate > 0) | "\(name)/s=\(rate | format_number) p50/p99_ms=\(p50 | format_number)/\(p99 | format_number)";
		[
			"\(.workload):",
			format_rate("publishes"; .publishes_per_s; .publish_p50_ms; .publish_p99_ms),
			format_rate("reads"; .reads_per_s; .read_p50_ms; .read_p99_ms),
			"MB/s=\(.bytes_per_s / 1e6 | round) errors=\(.error_count) mismatches=\(.mismatch_count)",
			(.error_p99_ms // empty | "error_p99_ms=\(format_number)"),
			"client/block/catalog cores=\(.cores | format_roles) MiB=\(.peak_rss_mib | format_roles)"
		] | join(" ")'
}

run_workload() {
	"$COWSTORE" dev ls --dir "$CLUSTER_DIRECTORY" --json | jq -r '.[] | "\(.role) \(.pid)"' >"$work_directory/processes"
	: >"$work_directory/log"
	# shellcheck disable=SC2086 # $1 holds several words.
	"$COWSTORE" bench $1 --json >"$work_directory/report" 2>"$work_directory/log" &
	export BENCH_PID=$!
	echo "client $BENCH_PID" >>"$work_directory/processes"
	while [[ -d /proc/$BENCH_PID ]] && ! grep -q 'load started' "$work_directory/log"; do sleep 0.05; done
	bash -c "${DURING_LOAD:-}" &
	while [[ -d /proc/$BENCH_PID ]]; do
		sample_processes
		sleep 0.9
	done >"$work_directory/samples"
	if ! wait "$BENCH_PID"; then
		tail -n 3 "$work_directory/log" >&2
		exit_status=1
	fi
	wait
	combine_results "$1" | tee -a "${JSON_OUTPUT:-/dev/null}" | format_result
}

exit_status=0
start_cluster
for workload in "$@"; do
	if [[ $workload == disk ]]; then measure_disk; else run_workload "$workload"; fi
done
exit "$exit_status"
