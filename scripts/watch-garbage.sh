#!/usr/bin/env bash
# Checks the deadline for reclaiming space while scripts/benchmark.sh runs its only workload, and prints one line.
#
#   DURING_LOAD=scripts/watch-garbage.sh scripts/benchmark.sh "studio --duration 60s"
#
#   swept_cycles  the cycles that every replica swept during the load
#   max_age_s     the greatest age that unswept garbage can have had during the load
#   reclaim_s     the time from the deletion of the workload's files until the file system had their space back
#   overdue_MiB   what the segments still occupied at the deadline
set -euo pipefail

deadline_s=30
# With scaled_settings.sh, a deleted version stays a root for at most retention + 2 * lease_ttl.
purge_delay_s=12
# Each store keeps a few pages of its open segments.
idle_mib=1

measure_segments() { du -smc "$CLUSTER_DIRECTORY"/block-server-*/data/segments 2>/dev/null | awk 'END { print $1 }' || true; }

statuses=$(while [[ -d /proc/$BENCH_PID ]]; do
	"$COWSTORE" gc status --json
	sleep 0.5
done)
SECONDS=0
while (($(measure_segments) > idle_mib && SECONDS < deadline_s)); do sleep 0.5; done
jq -sr --arg reclaim "$SECONDS" --argjson overdue "$(($(measure_segments) - idle_mib))" --argjson delay "$purge_delay_s" '
	"garbage: swept_cycles=\(last.swept_cycle - first.swept_cycle) max_age_s=\(map(.garbage_age_seconds) | max + $delay)"
	+ " reclaim_s=\($reclaim) overdue_MiB=\([$overdue, 0] | max)"' <<<"$statuses"
