#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: a child process holds a mutex byte for its parent, which writes and also holds an exclusive byte of its own.
# Expected (L4): the next holder of the mutex, on another mount, reads the write. In the control, the parent has no lock.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../writes/writes.bash"

run_mount_case <<'PYTHON'
Path("a/records").write_bytes(b"old")
descriptor = os.open("a/records", os.O_RDWR)
if not is_control:
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 1001)
program = """import fcntl, os
descriptor = os.open("a/records", os.O_RDWR)
for mode in fcntl.LOCK_EX, fcntl.LOCK_UN:
    fcntl.lockf(descriptor, mode, 1, 1000)
    input("\\n")"""
helper = subprocess.Popen(["python3", "-c", program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
helper.stdout.readline()
os.pwrite(descriptor, b"new", 0)
helper.stdin.write(b"\n")
helper.stdout.readline()
remote_descriptor = os.open("b/records", os.O_RDWR)
fcntl.lockf(remote_descriptor, fcntl.LOCK_EX, 1, 1000)
if (content := os.pread(remote_descriptor, 3, 0)) != b"new":
    print(f"the next holder read {content}")
helper.communicate(b"\n")
PYTHON
