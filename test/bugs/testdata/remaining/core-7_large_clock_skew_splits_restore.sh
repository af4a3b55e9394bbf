#!/bin/bash
# shellcheck disable=SC2154,SC2034 # The sourced files assign and read these variables.
# Trigger: the followers' clocks are 10 minutes ahead, and the leader restarts while `rm -r` runs on a mount.
# Expected (D13, CL16): `restore -r` undoes the removal, which took about a second.
# Observed: it restores only the files that were removed under the new leader, and exits 0.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set retention=1h
leader=$(get_leader)
for name in catalog-{1,2,3}; do
  $is_control || [ "$name" = "$leader" ] || "$script_directory/../core/set_clock_offset.py" "$(get_pid "$name")" 600 || report_setup_error "cannot offset the clock"
done
mkdir shot; touch shot/{1..1000}
cowstore put -r shot /shot >/dev/null 2>&1 || report_setup_error "put failed"
start_mount mount
leader_pid=$(get_pid "$leader") start_time=$SECONDS
stdbuf -oL rm -rv mount/shot | { read -r _; kill -TERM "$leader_pid"; cat >/dev/null; }
[ ! -e mount/shot ] && [ $((SECONDS - start_time)) -lt 10 ] || report_setup_error "rm -r failed or took $((SECONDS - start_time)) s"
cowstore restore -r /shot || report_setup_error "restore failed"
file_count=$(cowstore ls --json /shot | jq length)
[ "$file_count" = 1000 ] || report_bug "restore -r restored $file_count of 1000 files"
report_pass "restore -r restored all files"
