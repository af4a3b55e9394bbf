#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: a program with a byte-range lock empties a file with ftruncate, rewrites it beyond the quota, and closes it.
# Expected (M8, M10): the file is unchanged. The control takes no lock.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../writes/writes.bash"

run_mount_case <<'PYTHON'
os.mkdir("a/show")
Path("a/show/scene").write_bytes(b"complete")
subprocess.run(["cowstore", "quota", "set", "/show", "1MiB"], check=True, capture_output=True)
descriptor = os.open("a/show/scene", os.O_RDWR)
if not is_control:
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 0)
os.ftruncate(descriptor, 0)
with contextlib.suppress(OSError):
    for _ in range(8):
        os.write(descriptor, b"N" * 300_000)
with contextlib.suppress(OSError):
    os.close(descriptor)
if (content := Path("b/show/scene").read_bytes()) != b"complete":
    print(f"the refused save replaced the file with {len(content)} of its 2400000 bytes")
PYTHON
