#!/bin/bash
# shellcheck disable=SC2154,SC2086
# rollouts-1: readers hold shared locks from before `upgrade finalize`, and a writer retries its exclusive lock. If the
# leader is killed just after `finalize`, its successor grants the exclusive lock over the shared ones (L1, L2).
# Control: the leader stays.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../upgrade/releases.bash"
start_cluster --set epoch_interval=10s --set lease_ttl=10m --set retention=1h --set grace_period=1h --set cycle_interval=1h
stop_nodes $catalog_names $server_names
start_nodes $catalog_names $server_names
cowstore status --wait --timeout 90s >/dev/null || report_setup_error "the upgraded cluster is not healthy"

python3 - "$is_control" <<'PYTHON'
import json, os, signal, subprocess, sys, threading, time
import cowstore

READER_COUNT, REPORT_INTERVAL = 5, 2

def run_command(*arguments):
    return json.loads(subprocess.check_output(["cowstore", *arguments, "--json"]))

def retry_exclusive_lock(path):
    while True:
        try:
            exclusive_locks[path] = writer.lock(path, blocking=False)
            return
        except cowstore.LockedError:
            return
        except OSError:
            time.sleep(0.02)

writer, shared_locks, exclusive_locks = cowstore.Client(), {}, {}
readers = {f"/file{index}": cowstore.Client() for index in range(READER_COUNT)}
for path, reader in readers.items():
    with reader.open(path, "w") as file:
        file.write("content")
for path, reader in readers.items():  # Spreads the readers' reports over REPORT_INTERVAL.
    shared_locks[path] = reader.lock(path, shared=True)
    time.sleep(REPORT_INTERVAL / READER_COUNT)
threads = [threading.Thread(target=retry_exclusive_lock, args=[path], daemon=True) for path in readers]
for thread in threads:
    thread.start()
leader = run_command("status")["leader"]
leader_pid = next(node["pid"] for node in run_command("dev", "ls", "--dir", "cluster") if node["name"] == leader)
run_command("upgrade", "finalize", "--timeout", "60s")
if sys.argv[1] == "false":
    os.kill(leader_pid, signal.SIGKILL)
for thread in threads:
    thread.join(10)
print("exclusive locks granted over shared ones:", sorted(exclusive_locks))
sys.exit(10 if exclusive_locks else 0)
PYTHON
case $? in
  0) report_pass "every shared lock excluded the writer" ;;
  10) report_bug "the new leader granted exclusive locks on files with shared locks" ;;
  *) report_setup_error "the clients failed" ;;
esac
