#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: a log has an appender and a reader, and the appender commits after another machine has rewritten the log.
# Expected (M1, M27): later descriptors and their mappings see the shared content. The control closes the first reader.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../writes/writes.bash"

run_mount_case <<'PYTHON'
import resource
Path("b/log").write_bytes(b"old\n")
appender, first_reader = os.open("a/log", os.O_WRONLY | os.O_APPEND), os.open("a/log", os.O_RDONLY)
if is_control:
    os.close(first_reader)
Path("b/log").write_bytes(b"new\n")
os.write(appender, b"1\n")
os.fsync(appender)
follower = os.open("a/log", os.O_RDONLY)
os.write(appender, b"2\n")
os.fsync(appender)
failures = []
if (content := os.pread(follower, 100, 0)) != b"new\n1\n2\n":
    failures.append(f"a new reader lacks this mount's committed append: {content}")
if (child_pid := os.fork()) == 0:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    os._exit(mmap.mmap(os.open("a/log", os.O_RDWR), 0)[0] != ord("n"))
if exit_code := os.waitstatus_to_exitcode(os.waitpid(child_pid, 0)[1]):
    failures.append(f"a process that mapped a new descriptor ended with exit_code={exit_code}")
print("; ".join(failures))
PYTHON
