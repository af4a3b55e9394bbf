#!/bin/bash
# Trigger: a handled SIGINT interrupts an open that waits for a paused catalog. The catalog resumes, another machine
# commits the file, and the same thread opens it again.
# Expected: that open sees the commit, as it does if the first open was not interrupted (control).
# shellcheck disable=SC1091,SC2154
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set lease_ttl=5m --set retention=1h
start_mount mount
catalog_pids=$(cowstore dev ls --dir cluster --json | jq -r '.[] | select(.role == "catalog").pid')
[ -n "$catalog_pids" ] || report_setup_error "dev ls lists no catalog replica"
add_cleanup "kill -CONT ${catalog_pids//$'\n'/ }"
# shellcheck disable=SC2086
python3 - "$is_control" $catalog_pids > result <<'PYTHON' || report_setup_error "the client failed"
import multiprocessing, os, signal, subprocess, sys, time

is_control, catalog_pids = sys.argv[1] == "true", [int(pid) for pid in sys.argv[2:]]
context = multiprocessing.get_context("fork")
# The pause must begin between the LOOKUP and the OPEN of one call, so several processes try.
PROCESS_COUNT = 32
barrier, is_pausing = context.Barrier(PROCESS_COUNT + 1, timeout=60), context.Event()


def run_worker(directory):
    os.chdir(directory)
    with open("file", "w") as file:
        file.write("old")
    barrier.wait()
    try:
        while not is_pausing.is_set():
            reader = os.open("file", os.O_RDONLY)
            os.close(os.open("file", os.O_RDWR))  # Beside a reader, the mount makes the kernel repeat this open.
            os.close(reader)
    except KeyboardInterrupt:
        pass
    barrier.wait()
    barrier.wait()
    with open("file", "r+") as file:
        print(file.read(), flush=True)


signal.signal(signal.SIGINT, signal.default_int_handler)
os.mkdir("new")
workers = []
for index in range(PROCESS_COUNT):
    os.makedirs(f"mount/files/{index}")
    os.mkdir(f"new/{index}")
    with open(f"new/{index}/file", "w") as file:
        file.write("new")
    workers.append(context.Process(target=run_worker, args=[f"mount/files/{index}"]))
    workers[-1].start()
barrier.wait()
time.sleep(0.5)
for pid in catalog_pids:
    os.kill(pid, signal.SIGSTOP)
time.sleep(1)
if not is_control:
    for worker in workers:
        os.kill(worker.pid, signal.SIGINT)
is_pausing.set()
time.sleep(2)
for pid in catalog_pids:
    os.kill(pid, signal.SIGCONT)
barrier.wait()
subprocess.run(["cowstore", "stat", "/"], check=True, stdout=subprocess.DEVNULL)
time.sleep(1)
subprocess.run(["cowstore", "put", "-r", "--force", "new", "/files"], check=True, stdout=subprocess.DEVNULL)
barrier.wait()
PYTHON
old_count=$(grep -c old result)
[ "$old_count" = 0 ] || report_bug "$old_count of 32 opens that began after an acknowledged commit read the previous version"
report_pass "every open saw the commit"
