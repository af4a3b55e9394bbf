#!/usr/bin/env bash
# Times the commands, the mount, the Python package and the Go library on small and large inputs, on a new development
# cluster. It prints a Markdown table and then the library's benchmark results. It exits 1 if a command fails, returns
# wrong data or exceeds the client's memory limit. It needs GNU time, FUSE, Python and Go.
#
#   scripts/time-commands.sh LARGE_FILE_SIZE [ENTRY_COUNT [CLONE_DEPTH]]
#
#   LARGE_FILE_SIZE  as `head -c` accepts it, such as 20GB
#   ENTRY_COUNT      files in the large directory (default 100000)
#   CLONE_DEPTH      patched clones in the chain (default 1000)
#   COWSTORE         the binary (default bin/cowstore)
#   BLOCK_SIZE       the cluster's block_size (default 4MiB)
#   TMPDIR           holds the cluster, with three copies of the large file, and the small local files
#   LARGE_TMPDIR     holds two local copies of the large file (default TMPDIR)
set -euo pipefail

large_file_size=${1:?usage: time-commands.sh LARGE_FILE_SIZE [ENTRY_COUNT [CLONE_DEPTH]]}
entry_count=${2:-100000}
clone_depth=${3:-1000}
readonly rss_limit_mib=256 repeat_count=5

repository=$(realpath "$(dirname "$0")/..")
work_directory=$(realpath "$(mktemp -d)")
large_directory=$(realpath "$(mktemp -d -p "${LARGE_TMPDIR:-$work_directory}")")
ln -s "$(realpath "${COWSTORE:-bin/cowstore}")" "$work_directory/cowstore"
export PATH=$work_directory:$PATH PYTHONPATH=$repository/python
export COWSTORE_BINARY=$work_directory/cowstore COWSTORE_CONFIG=$work_directory/cluster/admin.toml
trap 'stop_mount; cowstore dev down --dir cluster >/dev/null; rm -rf "$large_directory" "$work_directory"' EXIT
cd "$work_directory"

start_mount() {
	mkdir mount
	cowstore mount mount >/dev/null &
	mount_pid=$!
	until mountpoint --quiet mount; do
		kill -0 "$mount_pid"
		sleep 0.1
	done
}

stop_mount() {
	if [[ -v mount_pid ]] && kill "$mount_pid"; then
		wait "$mount_pid"
	fi
	unset mount_pid
}

# Usage: time_command INPUT RUN_COUNT PROGRAM [ARGUMENT]...
# Prints a row with the median duration and the highest peak RSS. "{}" in an argument becomes the number of the run.
time_command() {
	local input=$1 run_count=$2 run start_us durations_ms=() median_ms rss_mib
	shift 2
	: >rss_kib
	for ((run = 1; run <= run_count; run++)); do
		start_us=${EPOCHREALTIME/[.,]/}
		command time --append --output rss_kib --format %M "${@//\{\}/$run}" >/dev/null || exit 1
		durations_ms+=($(((${EPOCHREALTIME/[.,]/} - start_us) / 1000)))
	done
	median_ms=$(printf '%s\n' "${durations_ms[@]}" | sort -n | sed -n "$((run_count / 2 + 1))p")
	rss_mib=$(($(sort -n rss_kib | tail -n 1) / 1024))
	echo "| $input | \`$*\` | $median_ms | $rss_mib |"
	if ((rss_mib >= rss_limit_mib)); then
		echo "$*: peak RSS is $rss_mib MiB, expected less than $rss_limit_mib MiB" >&2
		exit_status=1
	fi
}

# Usage: time_python INPUT METHOD_CALL
# Is time_command for one call on a connected client, which the interpreter's start-up would hide.
time_python() {
	python3 - "$@" "$repeat_count" <<-'END'
		import statistics, sys, timeit, cowstore
		_, input_name, call, run_count = sys.argv
		client = cowstore.Client()
		client.mkdir("/python", exist_ok=True)
		calls = ["client." + call.replace("{}", str(run + 1)) for run in range(int(run_count))]
		seconds = statistics.median(timeit.timeit(call, number=1, globals=globals()) for call in calls)
		client.close()
		print(f"| {input_name} | Python `{call}` | {seconds * 1000:.1f} | |")
	END
}

time_startup() {
	time_command start-up "$repeat_count" cowstore version
	time_command start-up "$repeat_count" cowstore stat /
	time_command start-up "$repeat_count" cowstore mkdir "/empty-{}"
	time_command start-up "$repeat_count" cowstore status
	time_command start-up "$repeat_count" python3 -c "import cowstore; cowstore.Client().stat('/')"
}

# Usage: time_transfers INPUT NAME [CMP_FLAG]...
# Stores local/NAME as /NAME, and removes the local file.
time_transfers() {
	local input=$1 name=$2
	time_command "$input" 1 cowstore put "local/$name" "/$name"
	time_command "$input" 1 cowstore put "local/$name" "/$name" --force
	time_command "$input" 1 cowstore get "/$name" local/download
	cmp "${@:3}" "local/$name" local/download
	rm "local/$name" local/download
}

# Usage: time_file_commands INPUT PATH
time_file_commands() {
	local input=$1 path=$2
	time_command "$input" 1 cowstore get "$path" -
	time_command "$input" 1 cowstore verify "$path" --data
	time_command "$input" "$repeat_count" cowstore get "$path" - --length 1000
	time_command "$input" "$repeat_count" cowstore clone "$path" "$path-{}"
	time_command "$input" "$repeat_count" cowstore patch "$path-{}" --write 500=patch
	time_command "$input" "$repeat_count" cowstore diff "$path" "$path-{}"
	time_command "$input" "$repeat_count" cowstore history "$path-{}"
	time_command "$input" "$repeat_count" cowstore restore "$path-{}"
	time_command "$input" "$repeat_count" cowstore mv "$path-{}" "/moved-{}"
	time_command "$input" "$repeat_count" cowstore rm "/moved-{}"
	time_command "$input" "$repeat_count" cowstore du "$path" --distinct
	time_command "$input" "$repeat_count" cp "mount$path" "mount/copy-{}"
	time_command "$input" "$repeat_count" head -c 1000 "mount/copy-{}"
	time_command "$input" "$repeat_count" dd if=patch "of=mount/copy-{}" conv=notrunc status=none
	time_command "$input" "$repeat_count" rm "mount/copy-{}"
	time_python "$input" "clone('$path', '$path-{}')"
	time_python "$input" "open('$path-{}', 'rb').read(1000)"
	time_python "$input" "patch('$path-{}', {500: bytes(1000)})"
}

time_clone_chain() {
	local depth
	head -c 64KiB /dev/urandom | cowstore put - /chain/0 >/dev/null
	for ((depth = 1; depth <= clone_depth; depth++)); do
		cowstore patch "/chain/$((depth - 1))" --write "$depth=patch" --to "/chain/$depth" >/dev/null
	done
	time_file_commands "clone 1" /chain/1
	time_file_commands "clone $clone_depth" "/chain/$clone_depth"
}

time_directory_commands() {
	local input="$entry_count files"
	mkdir frames
	head -c "${entry_count}KB" /dev/urandom | split --bytes 1KB --numeric-suffixes --suffix-length 9 - frames/
	sync --file-system frames
	time_command "$input" 1 sh -c "cp -a frames copy && sync --file-system copy"
	time_command "$input" 1 cowstore put -r frames /frames
	time_command "$input" 1 cowstore put -r frames /frames --force
	time_command "$input" 1 cowstore get -r /frames download
	time_command "$input" 1 cowstore get -r /frames copy
	diff -rq frames download
	time_command "$input" 1 cowstore ls /frames
	time_command "$input" 1 cowstore ls -r /frames --json
	time_command "$input" 1 cowstore du /frames
	time_command "$input" 1 cowstore du /frames --distinct
	time_command "$input" 1 cowstore verify /frames
	time_command "$input" 1 cowstore clone -r /frames /copy
	time_command "$input" 1 cowstore mv /copy /moved
	time_command "$input" 1 cowstore rm -r /moved
	time_command "$input" 1 cowstore restore -r /moved
	time_command "$input" 1 cowstore audit
	time_command "$input" 1 cowstore catalog backup backup
	time_command "$input" 1 ls -l mount/frames
	time_python "$input" "list_directory('/frames')"
}

exit_status=0
cowstore dev up --dir cluster --json --set "block_size=${BLOCK_SIZE:-4MiB}" >/dev/null
start_mount
ln -s "$large_directory" local
head -c 1KB /dev/urandom >./patch
head -c 1KB /dev/urandom >local/small
truncate --size 300GB local/sparse
cat patch >>local/sparse
# shred generates random bytes faster than /dev/urandom.
shred --iterations 1 --exact --size "$large_file_size" - >local/large

echo "| input | command | ms | peak RSS, MiB |"
echo "| --- | --- | ---: | ---: |"
time_startup
time_transfers 1KB small
time_file_commands 1KB /small
time_transfers "300GB sparse" sparse --ignore-initial 299GB
time_file_commands "300GB sparse" /sparse
time_clone_chain
time_directory_commands
time_transfers "$large_file_size" large
time_file_commands "$large_file_size" /large
time_command "$large_file_size" 1 dd if=mount/large bs=1M status=none
stop_mount
go test -C "$repository" ./test/calls -bench . -benchtime 100ms \
	-config "$COWSTORE_CONFIG" -entry-count "$entry_count" -clone-depth "$clone_depth"
exit "$exit_status"
