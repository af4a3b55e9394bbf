#!/bin/bash
# mappers-3 (M4): two holders of ranges have uncommitted writes, and a writer without a lock is killed. If the first holder's
# close fails, the file must lack its writes. With --control, that writer exits normally.
# shellcheck source=test/bugs/testdata/common.sh
source "$(dirname "$0")/../common.sh"
start_cluster
start_mount a
printf oooooooooooo > a/file || report_setup_error "cannot create the file"
result=$(timeout 60 python3 - "$is_control" <<'PYTHON'
import subprocess, sys

def start_writer(offset, content, takes_lock):
    writer = subprocess.Popen([sys.executable, "-c", f"""
import fcntl, os, sys
descriptor = os.open("a/file", os.O_RDWR)
if {takes_lock}:
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 4, {offset})
os.pwrite(descriptor, {content}, {offset})
print(flush=True)
sys.stdin.read()
try:
    os.close(descriptor)
    print("success")
except OSError as error:
    print(error)"""], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    writer.stdout.readline()
    return writer

first, second, unlocked = start_writer(0, b"AAAA", True), start_writer(4, b"BBBB", True), start_writer(8, b"KK", False)
if sys.argv[1] == "false":
    unlocked.kill()
unlocked.communicate()
print(first.communicate()[0])
second.communicate()
PYTHON
) || report_setup_error "a writer failed before its close"
content=$(cowstore get /file -) || report_setup_error "cannot read the file"
[[ $result == success || $content != AAAA* ]] || report_bug "close gave $result, but the file has its writes: $content"
report_pass "close gave $result, and the file has $content"
