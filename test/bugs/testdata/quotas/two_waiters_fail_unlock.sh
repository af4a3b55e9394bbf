#!/bin/bash
# Trigger: a job on another mount is refused the lock, the holder writes, and a job on the holder's mount opens with O_TRUNC.
# Expected (L3): the holder's unlock succeeds. Observed: EBUSY. The control omits the second job.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../connectors/connectors.bash"
start_stable_cluster --catalogs 1
start_mount a
start_mount b
echo old > a/lock
run_python_case <<'PYTHON'
import errno, fcntl, os, subprocess
holder = os.open("a/lock", os.O_WRONLY | os.O_TRUNC)
fcntl.flock(holder, fcntl.LOCK_EX)
subprocess.run("exec 9> b/lock; ! flock -n 9", shell=True, check=True)
os.write(holder, b"held\n")
command = ("" if is_control else "exec 9> a/lock; ") + "echo opened; read line"
with subprocess.Popen(command, shell=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as waiter:
    waiter.stdout.readline()
    try:
        os.write(holder, b"done\n")
        fcntl.flock(holder, fcntl.LOCK_UN)
    except OSError as error:
        if error.errno != errno.EBUSY:
            raise
        print(f"the only holder got EBUSY; the directory has {os.listdir('b')}")
PYTHON
