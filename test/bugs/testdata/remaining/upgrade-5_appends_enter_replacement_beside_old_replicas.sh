#!/bin/bash
# Trigger: while the replicas run v0.1.0, another machine renames a file over an empty one that an appender has open. The control upgrades them first.
# Expected (M7): a conflict. Observed: the append enters the replacement.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../upgrade/releases.bash"
start_cluster --set lease_ttl=60s
! $is_control || upgrade_nodes
start_mount mount
: > mount/cache && echo new | cowstore put - /next >/dev/null || report_setup_error "cannot prepare"
exec 3>> mount/cache
cowstore mv --force /next /cache >/dev/null 3>&- || report_setup_error "mv failed"
python3 -c 'import os; os.write(3, b"old\n"); os.fsync(3)' 2>/dev/null
exec 3>&-
[ "$(cowstore get /cache -)" = new ] || report_bug "the replacement has the old file's append"
report_pass "the replacement is unchanged"
