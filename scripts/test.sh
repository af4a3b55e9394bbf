#!/usr/bin/env bash
# Lints and tests everything, and ends with the list of what was skipped.
# With --forbid-skips, that list must be empty.
set -euo pipefail
cd "$(dirname "$0")/.."

packages=(
	attr curl fio fuse3 gcc git hdf5-tools iproute2 jq libc6-dev nftables prometheus python3-impacket rsync samba
	samba-vfs-modules shellcheck smbclient sqlite3 strace systemd xfsprogs
)

output_directory=$(mktemp -d)
trap 'rm -r "$output_directory"' EXIT
skip_list=$output_directory/skipped
touch "$skip_list"

# run_go_tests passes its arguments to `go test`.
run_go_tests() {
	go tool -modfile=tools/go.mod gotestsum --format-hide-empty-pkg --jsonfile "$output_directory/events" \
		-- -timeout 40m "$@"
	sed -nE 's/.*"Action":"skip","Package":"([^"]*)","Test":"([^"]*)".*/\1: \2/p' "$output_directory/events" >>"$skip_list"
}

# has_program reports whether the program $1 is installed. If it is not, the step $2 counts as skipped.
has_program() {
	command -v "$1" >/dev/null && return
	echo "$2: $1 is not installed" >>"$skip_list"
	return 1
}

# Installing requires root. For another user, each test that lacks its program is skipped.
scripts/install-packages.sh "${packages[@]}" || ((EUID != 0))

make --no-print-directory lint build
# The next two steps use about one core, so the Go tests are compiled meanwhile. Their runs report any error.
for has_race_detector in 0 1; do
	CGO_ENABLED=$has_race_detector nice -n 19 go list -race=$has_race_detector -export -test ./... &>/dev/null &
done
if has_program shellcheck "lint of the shell scripts"; then
	find .ci/run bench deploy scripts test \( -name '*.sh' -o -name '*.bash' -o -path .ci/run \) \
		-exec shellcheck --shell bash --severity warning {} +
fi

scripts/test-python.sh -rfEs | tee "$output_directory/python"
sed -n 's/^SKIPPED //p' "$output_directory/python" >>"$skip_list"

# Packages start in this order, and the first takes longest.
run_go_tests ./test/mount ./...

if has_program gcc "race detector"; then
	# The detector and Pebble's checks under it are 10 times slower. This leaves out the packages and tests that exist
	# mostly for their volume of data, cases or virtual time.
	mapfile -t concurrent_packages < <(go list . ./internal/... | grep -vE '/(model/.*|simulation)$')
	volume_tests='MatchesModel|MatchModel|Crash|RandomFaults|SpaceReturns|Scenario1[23]|LeaseRecordIsGone|PagesListEvery'
	volume_tests+='|TailLatency|SaturatedCluster|HoldTheirPeak|Repeated|InterleavedWriters|MoveFewBytes'
	volume_tests+='|KeepOpenReportsTheLimit|FullTransaction|TreeAboveTheLimits|WorkOfOneCommit|UsageDoesNotOverflow'
	volume_tests+='|QuotaBoundsEntries|NestedDeleted|FullPassRunsDaily|Scenario09|ListingsArePaged|ForSilentServer'
	CGO_ENABLED=1 RAPID_CHECKS=3 run_go_tests -race -skip "$volume_tests" "${concurrent_packages[@]}"
	CGO_ENABLED=1 run_go_tests -race ./test/cli -run 'TestFileCommands|TestDemo'
fi

# These time real processes, so each package has the machine to itself.
run_go_tests -tags bugs -count 1 -p 1 -parallel $((2 * $(nproc))) ./test/history ./test/bugs
echo "Open bugs that did not show in this run; remove those that are fixed from the README's known issues:"
grep -oP 'UNEXPECTED PASS:\K[^\\]*' "$output_directory/events" || echo " none"

if [[ -s $skip_list ]]; then
	echo "Skipped:"
	sort -u "$skip_list" | sed 's/^/  /'
	[[ ${1:-} != --forbid-skips ]]
else
	echo "Nothing was skipped."
fi
