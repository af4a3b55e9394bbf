#!/bin/bash
# Trigger: an unlock waits for a paused catalog, a handled SIGHUP interrupts it, and a quota then refuses its commit.
# Expected (L4, M8): the unlock fails. Observed: it succeeds, and the file keeps its old content.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1 --block-servers 3 --set lease_ttl=60s
printf old > initial && cowstore put initial /directory/file >/dev/null || report_setup_error "cannot create the file"
start_mount a
catalog_pid=$(get_pid catalog-1)
add_cleanup "kill -CONT $catalog_pid"
result=$(python3 - "$catalog_pid" "$is_control" <<'PYTHON'
import fcntl, os, signal, subprocess, sys, threading

catalog_pid, is_control = int(sys.argv[1]), sys.argv[2] == "true"
signal.signal(signal.SIGHUP, lambda *_: None)
descriptor = os.open("a/directory/file", os.O_RDWR)
fcntl.flock(descriptor, fcntl.LOCK_EX)
os.pwrite(descriptor, b"new content", 0)
subprocess.run(["cowstore", "quota", "set", "/directory", "5"], check=True, stdout=subprocess.DEVNULL)
os.kill(catalog_pid, signal.SIGSTOP)
threading.Timer(6, os.kill, [catalog_pid, signal.SIGCONT]).start()
if not is_control:
    threading.Timer(3, signal.pthread_kill, [threading.get_ident(), signal.SIGHUP]).start()
try:
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    print("succeeded")
except OSError:
    print("failed")
PYTHON
) || report_setup_error "the writer failed"
content=$(cowstore get /directory/file -) || report_setup_error "cannot read the file"
[ "$result" = failed ] || [ "$content" = "new content" ] || report_bug "the unlock succeeded, and the file has '$content'"
report_pass "the unlock $result"
