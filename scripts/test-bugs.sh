#!/usr/bin/env bash
# Runs the script of each open bug on real processes, and lists those that did not show. It needs root.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-test-packages.sh
log=$(mktemp)
trap 'rm "$log"' EXIT
go test -tags bugs -count 1 -timeout 90m -parallel $((2 * $(nproc))) -v ./test/bugs | tee "$log"
if grep -q -- '--- SKIP' "$log"; then
	echo "The scripts were skipped." >&2
	exit 1
fi
echo "Open bugs that did not show in this run; remove those that are fixed from the known issues:"
grep -oP 'UNEXPECTED PASS:\K.*' "$log" || echo " none"
