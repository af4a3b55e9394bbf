#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns is_control and mount_pid.
# Trigger: a killed mount is started again while a job retries its save.
source "$(dirname "$(realpath "$0")")/../common.sh"

start_cluster
start_mount a
kill -KILL "$mount_pid"
wait "$mount_pid" 2>/dev/null
start_job() {
  python3 - <<'PYTHON' &
import contextlib, os, time
from pathlib import Path
Path("started").touch()
for _ in range(60000):
    with contextlib.suppress(OSError), open("a/frame", "wb", buffering=0) as file:
        file.write(b"pixels")
        os.fsync(file.fileno())
        Path("saved").touch()
        break
    time.sleep(0.001)
PYTHON
  job_pid=$!
  add_cleanup "kill $job_pid"
  wait_until 60 test -e started || report_setup_error "the job did not start"
}
$is_control || start_job
cowstore mount a --recovery-directory recovery > restart.log 2>&1 &
add_cleanup "kill -KILL $!"
wait_until 60 grep -qsE 'msg=mounted|cannot mount' restart.log || report_setup_error "the second mount did not report"
! $is_control || start_job
wait "$job_pid"
[ -e saved ] || report_setup_error "the job did not save"
cowstore stat /frame >/dev/null 2>&1 || report_bug "fsync succeeded, but the store lacks /frame. The mount logged: $(tail -1 restart.log)"
report_pass "the save reached the store"
