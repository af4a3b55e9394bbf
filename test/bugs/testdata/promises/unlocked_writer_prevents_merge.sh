#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: holders of different ranges write on two mounts, and a process without a lock writes a third range on one.
# Expected (L5): the writes of the holders are merged. The control has no third process.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../writes/writes.bash"

run_mount_case <<'PYTHON'
Path("a/records").write_bytes(b"...")
first_holder, second_holder = os.open("a/records", os.O_RDWR), os.open("b/records", os.O_RDWR)
fcntl.lockf(first_holder, fcntl.LOCK_EX, 1, 0)
fcntl.lockf(second_holder, fcntl.LOCK_EX, 1, 1)
program = "" if is_control else "import os; os.pwrite(os.open('a/records', os.O_RDWR), b'U', 2); "
writer = subprocess.Popen(["python3", "-c", program + "print(flush=True); input()"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
writer.stdout.readline()
os.pwrite(first_holder, b"A", 0)
os.pwrite(second_holder, b"B", 1)
fcntl.lockf(second_holder, fcntl.LOCK_UN)
try:
    fcntl.lockf(first_holder, fcntl.LOCK_UN)
except OSError as error:
    print(f"the unlock got '{error}', and the file has {Path('b/records').read_bytes()}")
writer.communicate(b"\n")
PYTHON
