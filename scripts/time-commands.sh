#!/usr/bin/env bash
# Times the commands on small and large inputs on a new development cluster, and prints a Markdown table. It exits 1 if
# a command fails, returns wrong data or exceeds the client's memory limit. It needs GNU time, and free disk space of
# five times LARGE_FILE_SIZE.
#
#   scripts/time-commands.sh LARGE_FILE_SIZE [ENTRY_COUNT [CLONE_DEPTH]]
#
#   LARGE_FILE_SIZE  as `head -c` accepts it, such as 20GB
#   ENTRY_COUNT      files in the large directory (default 100000)
#   CLONE_DEPTH      patched clones in the chain (default 1000)
#   COWSTORE         the binary (default bin/cowstore)
#   BLOCK_SIZE       the cluster's block_size (default 4MiB)
#   TMPDIR           the parent of the cluster's directory and of the local files
set -euo pipefail

large_file_size=${1:?usage: time-commands.sh LARGE_FILE_SIZE [ENTRY_COUNT [CLONE_DEPTH]]}
entry_count=${2:-100000}
clone_depth=${3:-1000}
readonly rss_limit_mib=256 repeat_count=5

COWSTORE=$(realpath "${COWSTORE:-bin/cowstore}")
work_directory=$(realpath "$(mktemp -d)")
export COWSTORE_CONFIG=$work_directory/cluster/admin.toml
trap '"$COWSTORE" dev down --dir "$work_directory/cluster" >/dev/null; rm -rf "$work_directory"' EXIT
cd "$work_directory"

# Usage: time_command INPUT RUN_COUNT ARGUMENT...
# Prints a row with the median duration, the highest peak RSS and the load average after the last run. "{}" in an
# argument becomes the number of the run. The file "stdout" keeps the last run's output.
time_command() {
	local input=$1 run_count=$2 run start_us durations_ms=() median_ms rss_mib
	shift 2
	: >rss_kib
	for ((run = 1; run <= run_count; run++)); do
		start_us=${EPOCHREALTIME/[.,]/}
		command time --append --output rss_kib --format %M "$COWSTORE" "${@//\{\}/$run}" >stdout || exit 1
		durations_ms+=($(((${EPOCHREALTIME/[.,]/} - start_us) / 1000)))
	done
	median_ms=$(printf '%s\n' "${durations_ms[@]}" | sort -n | sed -n "$((run_count / 2 + 1))p")
	rss_mib=$(($(sort -n rss_kib | tail -n 1) / 1024))
	echo "| $input | \`$*\` | $median_ms | $rss_mib | $(cut -d . -f 1 /proc/loadavg) |"
	if ((rss_mib >= rss_limit_mib)); then
		echo "cowstore $*: peak RSS is $rss_mib MiB, expected less than $rss_limit_mib MiB" >&2
		exit_status=1
	fi
}

time_startup() {
	time_command start-up "$repeat_count" version
	time_command start-up "$repeat_count" stat /
	time_command start-up "$repeat_count" mkdir "/empty-{}"
	time_command start-up "$repeat_count" status
}

# Usage: time_file_commands INPUT LOCAL_FILE [CMP_FLAG]...
time_file_commands() {
	local input=$1 file=$2
	time_command "$input" 1 put "$file" "/$file"
	time_command "$input" 1 put "$file" "/$file" --force
	time_command "$input" 1 get "/$file" download
	cmp "${@:3}" "$file" download
	rm "$file" download
	time_command "$input" "$repeat_count" get "/$file" - --length 1000
	time_command "$input" "$repeat_count" clone "/$file" "/$file-{}"
	time_command "$input" "$repeat_count" patch "/$file-{}" --write 500=patch
	time_command "$input" "$repeat_count" diff "/$file" "/$file-{}"
	time_command "$input" "$repeat_count" history "/$file-{}"
	time_command "$input" "$repeat_count" restore "/$file-{}"
	time_command "$input" "$repeat_count" mv "/$file-{}" "/moved-{}"
	time_command "$input" "$repeat_count" rm "/moved-{}"
	time_command "$input" "$repeat_count" du "/$file" --distinct
	time_command "$input" 1 verify "/$file" --data
}

time_clone_chain() {
	local input="chain of $clone_depth" depth
	head -c 64KiB /dev/urandom | "$COWSTORE" put - /chain/0 >/dev/null
	for ((depth = 1; depth <= clone_depth; depth++)); do
		"$COWSTORE" patch "/chain/$((depth - 1))" --write "$depth=patch" --to "/chain/$depth" >/dev/null
	done
	for depth in 1 "$clone_depth"; do
		time_command "$input" "$repeat_count" clone "/chain/$depth" "/chain/$depth-{}"
		time_command "$input" "$repeat_count" patch "/chain/$depth-{}" --write 500=patch
		time_command "$input" "$repeat_count" get "/chain/$depth" -
	done
}

time_directory_commands() {
	local input="$entry_count files"
	mkdir frames
	head -c "${entry_count}KB" /dev/urandom | split --bytes 1KB --numeric-suffixes --suffix-length 9 - frames/
	time_command "$input" 1 put -r frames /frames
	time_command "$input" 1 put -r frames /frames --force
	time_command "$input" 1 get -r /frames download
	diff -rq frames download
	rm -r frames download
	time_command "$input" 1 ls /frames
	time_command "$input" 1 ls -r /frames --json
	time_command "$input" 1 du /frames
	time_command "$input" 1 du /frames --distinct
	time_command "$input" 1 verify /frames
	time_command "$input" 1 clone -r /frames /copy
	time_command "$input" 1 mv /copy /moved
	time_command "$input" 1 rm -r /moved
	time_command "$input" 1 restore -r /moved
	time_command "$input" 1 audit
	time_command "$input" 1 catalog backup backup
}

exit_status=0
"$COWSTORE" dev up --dir cluster --json --set "block_size=${BLOCK_SIZE:-4MiB}" >/dev/null
head -c 1KB /dev/urandom >patch
head -c 1KB /dev/urandom >small
head -c "$large_file_size" /dev/urandom >large
truncate --size 300GB sparse
cat patch >>sparse

echo "| input | command | ms | peak RSS, MiB | load average |"
echo "| --- | --- | ---: | ---: | ---: |"
time_startup
time_file_commands 1KB small
time_file_commands "300GB sparse" sparse --ignore-initial 299GB
time_directory_commands
time_file_commands "$large_file_size" large
time_clone_chain
exit "$exit_status"
