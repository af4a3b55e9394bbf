#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: before upgrade finalize, another mount empties a log, as logrotate's copytruncate does.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/writes.bash"

build_release
cluster_command=cowstore-v0.1.0 run_mount_case <<'PYTHON'
appender = os.open("a/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
os.write(appender, b"1\n")
os.fsync(appender)
if not is_control:
    os.truncate("b/log", 0)
for line in b"2\n", b"3\n":
    os.write(appender, line)
    time.sleep(3)
if not (content := Path("b/log").read_bytes()).endswith(b"2\n3\n"):
    print(f"every write succeeded, but the log is {content}; files: {os.listdir('b')}")
PYTHON
