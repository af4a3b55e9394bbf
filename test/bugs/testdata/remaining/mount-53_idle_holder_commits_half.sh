#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: a process releases an exclusive byte during the transaction of another holder on its mount, which is then killed.
# Expected (M5): the file is unchanged. Observed: it has half of the transaction.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../writes/writes.bash"

run_mount_case <<'PYTHON'
Path("a/accounts").write_bytes(b"100 100")
descriptor = os.open("a/accounts", os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 100)
writer = subprocess.Popen(["python3", "-c", """import fcntl, os
descriptor = os.open("a/accounts", os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX, 7)
os.write(descriptor, b"050")
print(flush=True)
input()"""], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
writer.stdout.readline()
if not is_control:
    fcntl.lockf(descriptor, fcntl.LOCK_UN)
writer.kill()
writer.wait()
if (content := Path("b/accounts").read_bytes()) != b"100 100":
    print(f"the file is {content}")
PYTHON
