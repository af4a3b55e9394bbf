#!/bin/bash
# Trigger: an orphan writes to an inherited mapping and exits normally, while a newer fork of its grandparent is being killed.
# A paused second mount prolongs that fork's exit. In the control, the fork is killed later.
# Expected (M4): the file has the mapper's output. Observed: the output goes to a recovery name.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../connectors/connectors.bash"
start_stable_cluster --catalogs 1
start_mount a
start_mount b
printf old | cowstore put - /scene >/dev/null || report_setup_error "put failed"
run_python_case "$mount_pid" <<'PYTHON'
import glob, os, pathlib, signal, subprocess, sys, time
def wait_until(condition):
    deadline = time.monotonic() + 20
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.05)
mount_pid = int(sys.argv[1])
mapper = subprocess.Popen([sys.executable, "-c", """
import mmap, os, sys
mapping = mmap.mmap(os.open("a/scene", os.O_RDWR), 0)
os.closerange(3, 16)
if os.fork() == 0:
    sys.stdin.readline()
    mapping[:] = b"new"
os._exit(0)"""], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
assert mapper.wait() == 0
blocker = os.open("b/blocker", os.O_WRONLY | os.O_CREAT)
fork_pid = os.fork()
if fork_pid == 0:
    time.sleep(120)
    os._exit(0)
try:
    os.close(blocker)
    os.kill(mount_pid, signal.SIGSTOP)
    wait_until(lambda: "T (stopped)" in pathlib.Path(f"/proc/{mount_pid}/status").read_text())
    if not is_control:
        os.kill(fork_pid, signal.SIGKILL)
        wait_until(lambda: not os.path.exists(f"/proc/{fork_pid}/exe"))
    mapper.communicate(b"\n")
    def read_content():
        return subprocess.check_output(["cowstore", "get", "/scene", "-"])
    wait_until(lambda: glob.glob("a/scene.recovered-*") or read_content() == b"new")
    if glob.glob("a/scene.recovered-*"):
        print(f"no mapper was killed, the output went to a recovery name, and the file has {read_content()}")
finally:
    os.kill(mount_pid, signal.SIGCONT)
    os.kill(fork_pid, signal.SIGKILL)
    os.waitpid(fork_pid, 0)
PYTHON
