#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: a process is killed in a transaction on a mapping under an exclusive lock byte, and another process on its mount, which has the file mapped, then takes and releases that lock.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../writes/writes.bash"

run_mount_case <<'PYTHON'
Path("a/accounts").write_bytes(b"100 100")
descriptor = os.open("a/accounts", os.O_RDWR)
presence_offset, mutex_offset = 1 << 30, (1 << 30) + 1
fcntl.lockf(descriptor, fcntl.LOCK_SH, 1, presence_offset)
if not is_control:
    mapping = mmap.mmap(descriptor, 0)
subprocess.run(["python3", "-c", f"""import fcntl, mmap, os
descriptor = os.open("a/accounts", os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, {mutex_offset})
mapping = mmap.mmap(descriptor, 0)
mapping[:3] = b"050"
os.kill(os.getpid(), 9)"""])
fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, mutex_offset)
fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, mutex_offset)
if (content := Path("b/accounts").read_bytes()) != b"100 100":
    print(f"the file is {content}, and the directory has {os.listdir('b')}")
PYTHON
