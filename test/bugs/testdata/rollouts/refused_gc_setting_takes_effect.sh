#!/bin/bash
# shellcheck disable=SC2154
# rollouts-3: the leader loses its majority just after it has committed `gc limit`. The command exits 5, which promises
# that nothing changed, but the limit is set (CL2). `gc pause` and `gc resume` have the same handler.
# The script runs the leader and its follower in turns, and leaves the follower paused once it has stored the entry.
# Control: the follower resumes at once.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set epoch_interval=10s --set lease_ttl=10m --set retention=1h --set grace_period=1h --set cycle_interval=1h
stop_nodes catalog-3
add_cleanup "kill -CONT $(get_pid catalog-1) $(get_pid catalog-2)"

python3 - "$is_control" "$(get_pid catalog-1)" "$(get_pid catalog-2)" <<'PYTHON'
import glob, json, os, signal, subprocess, sys, time

def run_command(*arguments):
    return json.loads(subprocess.run(["cowstore", *arguments, "--json"], stdout=subprocess.PIPE).stdout)

def has_stored(name, pattern):
    paths = filter(os.path.isfile, glob.glob(f"cluster/{name}/data/raft/*"))
    return any(pattern in open(path, "rb").read(4 << 20) for path in paths)

def switch_replica(paused_name, resumed_name):
    os.kill(pids[paused_name], signal.SIGSTOP)
    os.kill(pids[resumed_name], signal.SIGCONT)
    time.sleep(0.05)

pids = {"catalog-1": int(sys.argv[2]), "catalog-2": int(sys.argv[3])}
for attempt in range(1, 5):
    varint = bytes([0xD1, 0xA7, 0xE3, 0x9B, attempt])
    rate = sum((byte & 0x7F) << 7 * index for index, byte in enumerate(varint))
    run_command("gc", "status")
    follower, leader = sorted(pids, key=run_command("status")["leader"].__eq__)
    command = subprocess.Popen(["cowstore", "gc", "limit", str(rate), "--timeout", "4s"], stdout=subprocess.DEVNULL)
    is_stored = False
    while not is_stored and command.poll() is None:
        switch_replica(leader, follower)
        if is_stored := has_stored(follower, varint):
            time.sleep(0.2)
        switch_replica(follower, leader)
    if sys.argv[1] == "false":
        command.wait()
    os.kill(pids[follower], signal.SIGCONT)
    exit_code, is_applied = command.wait(), run_command("gc", "status")["mark_rate"] == rate
    print(f"{exit_code=} {is_applied=}")
    if exit_code == 5 and is_applied:
        sys.exit(10)
PYTHON
case $? in
  0) report_pass "no refused gc limit took effect" ;;
  10) report_bug "gc limit exited 5, but took effect" ;;
  *) report_setup_error "a command failed" ;;
esac
