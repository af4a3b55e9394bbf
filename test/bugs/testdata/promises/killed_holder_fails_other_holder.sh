#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: two processes on one mount write to their own locked ranges of a file, and one is killed.
# Expected (L3, L4, L5): the other commits its range. In the control, the first exits normally.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../writes/writes.bash"

run_mount_case <<'PYTHON'
Path("a/records").write_bytes(b"." * 10)
program = """import fcntl, os
descriptor = os.open("a/records", os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX, 5, 0)
os.pwrite(descriptor, b"first", 0)
print(flush=True)
input()"""
first_holder = subprocess.Popen(["python3", "-c", program], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
first_holder.stdout.readline()
descriptor = os.open("a/records", os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX, 5, 5)
os.pwrite(descriptor, b"al", 5)
if not is_control:
    first_holder.kill()
first_holder.communicate(b"\n")
time.sleep(0.5)
try:
    os.pwrite(descriptor, b"ive", 7)
    os.fsync(descriptor)
    fcntl.lockf(descriptor, fcntl.LOCK_UN)
except OSError as error:
    print(f"the surviving holder got '{error}', and the file has {Path('b/records').read_bytes()}")
PYTHON
