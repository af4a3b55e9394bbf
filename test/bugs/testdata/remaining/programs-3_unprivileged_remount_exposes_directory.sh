#!/bin/bash
# Trigger: a user other than root starts a killed mount again while a job retries its save. The control saves afterwards.
# Expected (M13, M3): the save reaches the store. Observed: it is on the local disk, below the mount.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../connectors/connectors.bash"
start_cluster --catalogs 1 --set lease_ttl=60s
export is_control
run_as_user <<'BASH' || report_setup_error "the job did not save"
kill -KILL "$mount_pid"
wait "$mount_pid" 2>/dev/null
start_job() {
  timeout 60 bash -c ': > started; until echo pixels > store/frame; do sleep 0.001; done' 2>/dev/null &
  job_pid=$!
  until [ -e started ] || ! kill -0 $job_pid; do sleep 0.1; done
}
$is_control || start_job
cowstore mount store --recovery-directory recovery > mount.log 2>&1 &
mount_pid=$!
trap 'kill $mount_pid; wait $mount_pid' EXIT
until stat store >/dev/null 2>&1 && mountpoint -q store; do kill -0 $mount_pid || exit 2; sleep 0.1; done
! $is_control || start_job
wait "$job_pid"
BASH
cowstore stat /frame >/dev/null 2>&1 || report_bug "the save succeeded, but the store lacks /frame"
report_pass "the save reached the store"
