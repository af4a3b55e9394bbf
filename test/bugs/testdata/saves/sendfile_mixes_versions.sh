#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: a reader uses sendfile beside an appender, which commits after another machine's save. A second reader has cached the new pages.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../writes/writes.bash"

run_mount_case <<'PYTHON'
size = 1 << 20
Path("b/log").write_bytes(b"A" * size)
appender, reader = os.open("a/log", os.O_WRONLY | os.O_APPEND), os.open("a/log", os.O_RDONLY)
source, destination = os.pipe()
os.sendfile(destination, reader, 0, 4)
content = os.read(source, 4)
Path("b/log").write_bytes(b"B" * size)
os.write(appender, b"x")
os.fsync(appender)
time.sleep(0.5)
if not is_control:
    os.sendfile(destination, os.open("a/log", os.O_RDONLY), size - 4, 4)
    os.read(source, 4)
with contextlib.suppress(OSError):
    os.sendfile(destination, reader, size - 4, 4)
    if (content := content + os.read(source, 4)) != b"A" * 8:
        print(f"one descriptor returned {content} without an error")
PYTHON
