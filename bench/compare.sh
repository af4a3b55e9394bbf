#!/usr/bin/env bash
# Alternates cowstore, with and without TLS, and its peers on this machine. Each run gets a new cluster of 3 metadata and
# 6 data servers. Prints "SYSTEM WORKLOAD BLOCK_SIZE JSON" for each run. Requires etcd and weed on PATH.
#
# Usage: compare.sh COWSTORE PEER_BENCH SECONDS WORKLOAD:BLOCK_BYTES:CONCURRENCY...
#
#   SYSTEMS     a subset of the default, "cowstore seaweedfs+etcd cowstore-tls"
#   TOUCH_SIZE  the memory that is touched before each run (default 16G)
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

run_system() {
  case $1 in
  cowstore) run_cowstore --insecure ;;
  cowstore-tls) run_cowstore ;;
  seaweedfs+etcd)
    # A development cluster runs under SCHED_BATCH too.
    chrt --batch 0 "$peer_bench" -workload "$workload" -block-size "$block_size" -concurrency "$concurrency" -duration "${seconds}s"
    ;;
  *) echo "system \"$1\" in SYSTEMS is unknown" >&2 && return 2 ;;
  esac
}

exit_status=0
for case in "$@"; do
  IFS=: read -r workload block_size concurrency <<<"$case"
  for system in ${SYSTEMS:-cowstore seaweedfs+etcd cowstore-tls}; do
    touch_memory
    sync
    report=$(run_system "$system") || exit_status=1
    echo "$system $workload $block_size $report"
  done
done
exit "$exit_status"
