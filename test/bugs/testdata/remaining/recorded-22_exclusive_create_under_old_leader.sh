#!/bin/bash
# Trigger: while the replicas run v0.1.0, two mounts create one name with O_EXCL. The control upgrades them first.
# Expected (L8): one open fails. Observed: both succeed.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../upgrade/releases.bash"
start_cluster --set lease_ttl=60s
! $is_control || upgrade_nodes
start_mount a
start_mount b
! python3 -c 'first, second = open("a/claim", "x"), open("b/claim", "x")' 2>/dev/null || report_bug "both exclusive creations succeeded"
report_pass "the second creation failed"
