#!/usr/bin/env bash
# Alternates cowstore, with and without TLS, and its peers on this machine. Each run gets a new cluster of 3 metadata and
# 6 data servers. Prints "SYSTEM WORKLOAD BLOCK_SIZE JSON" for each run. Requires etcd and weed on PATH.
#
# Usage: compare.sh COWSTORE PEER_BENCH SECONDS WORKLOAD:BLOCK_BYTES:CONCURRENCY...
set -euo pipefail
# shellcheck source=scripts/scaled_settings.sh
source "$(dirname "$0")/../scripts/scaled_settings.sh"
cowstore=$1 peer_bench=$2 seconds=$3
shift 3

# On some virtual machines the first use of a page is slow, which would penalize whichever side fills the page cache.
touch_memory() { dd if=/dev/zero of=/dev/null bs="${TOUCH_SIZE:-16G}" count=1 iflag=fullblock status=none; }

run_cowstore() (
  directory=$(mktemp -d)
  trap '"$cowstore" dev down --dir "$directory" >/dev/null; rm -rf "$directory"' EXIT
  "$cowstore" dev up --dir "$directory" "$@" --set "block_size=$block_size" "${scaled_settings[@]}" >/dev/null
  "$cowstore" --config "$directory/admin.toml" bench "$workload" --duration "${seconds}s" --concurrency "$concurrency" --json |
    tr -d ' \n'
)

report_run() {
  touch_memory
  sync
  echo "$1 $workload $block_size $("${@:2}")"
}

for case in "$@"; do
  IFS=: read -r workload block_size concurrency <<<"$case"
  report_run cowstore run_cowstore --insecure
  report_run seaweedfs+etcd "$peer_bench" -workload "$workload" -block-size "$block_size" -concurrency "$concurrency" \
    -duration "${seconds}s"
  report_run cowstore-tls run_cowstore
done
