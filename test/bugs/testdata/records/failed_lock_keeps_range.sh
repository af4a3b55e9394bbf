#!/bin/bash
# Trigger: the shared range lock of a paused mount lapses. After it resumes, the holder requests another range.
# Expected: that request fails and holds nothing, or succeeds as it does without the pause (control).
# shellcheck disable=SC1091,SC2154
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set lease_ttl=5m --set retention=1h
start_mount other
start_mount paused
printf 00 > other/file
python3 - "$is_control" "$mount_pid" > result <<'PYTHON' || report_setup_error "the client failed"
import fcntl, os, signal, sys, threading, time

is_control, mount_pid = sys.argv[1] == "true", int(sys.argv[2])
paused, other = os.open("paused/file", os.O_RDWR), os.open("other/file", os.O_RDWR)


def try_lock(descriptor, offset):
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offset)
        return "granted"
    except OSError:
        return "refused"


fcntl.lockf(paused, fcntl.LOCK_SH, 1, 0)
if not is_control:
    os.kill(mount_pid, signal.SIGSTOP)
    fcntl.lockf(other, fcntl.LOCK_EX, 1, 0)
    threading.Timer(0.3, os.kill, [mount_pid, signal.SIGCONT]).start()
print(try_lock(paused, 1), end=" ")
fcntl.lockf(paused, fcntl.LOCK_UN, 1, 0)
time.sleep(1.5)
print(try_lock(other, 1))
PYTHON
[ "$(cat result)" != "refused refused" ] || report_bug "a lock request failed, and its range excludes another mount"
report_pass "the two requests for the range were: $(cat result)"
