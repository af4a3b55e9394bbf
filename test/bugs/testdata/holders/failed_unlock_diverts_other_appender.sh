#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns is_control.
# Trigger: an appender's unlock times out while another process on its mount has the log open, with no lock and no
# uncommitted write. In the control, the first appender's fsync times out instead.
# Expected (M17, M3): after the outage, the other process's append is committed. Observed: it goes to a recovery name.
source "$(dirname "$(realpath "$0")")/../common.sh"

start_cluster --catalogs 1 --set lease_ttl=5m --set retention=10m
mapfile -t server_pids < <(for index in 1 2 3 4; do get_pid "block-server-$index"; done)
add_cleanup "kill -CONT ${server_pids[*]}"
echo first > log
cowstore put log /log >/dev/null || report_setup_error "cannot create the log"
start_mount a --timeout 3s
exec 3>>a/log || report_setup_error "cannot open the log"
python3 - "$is_control" "${server_pids[@]}" 3>&- <<'PYTHON' || report_pass "a call timed out outside the outage"
import contextlib, fcntl, os, signal, sys, time
descriptor = os.open("a/log", os.O_WRONLY | os.O_APPEND)
fcntl.flock(descriptor, fcntl.LOCK_EX)
for pid in sys.argv[2:]:
    os.kill(int(pid), signal.SIGSTOP)
os.write(descriptor, b"holder\n")
with contextlib.suppress(OSError):
    os.fsync(descriptor) if sys.argv[1] == "true" else fcntl.flock(descriptor, fcntl.LOCK_UN)
time.sleep(3)
for pid in sys.argv[2:]:
    os.kill(int(pid), signal.SIGCONT)
time.sleep(6)
PYTHON
echo later >&3
sleep 3
exec 3>&-
has_later_line() { cowstore get /log - | grep -qx later; }
wait_until 6 has_later_line || report_bug "a line appended 6 s after the outage is missing from the log, and is in: $(grep -lx later a/*)"
report_pass "the append was committed"
