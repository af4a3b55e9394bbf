#!/bin/bash
# mappers-2 (L3): a holder writes one half of its range, and runs dd for the other. The holder of another range is then killed.
# The first holder's fsync and unlock must commit both halves, or fail. With --control, the other holder exits normally.
# shellcheck source=test/bugs/testdata/common.sh
source "$(dirname "$0")/../common.sh"
start_cluster
start_mount a
printf oooooooooooo > a/file || report_setup_error "cannot create the file"
result=$(timeout 60 python3 - "$is_control" <<'PYTHON'
import fcntl, os, subprocess, sys

other = subprocess.Popen([sys.executable, "-c", """
import fcntl, os, sys
descriptor = os.open("a/file", os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX, 4, 8)
os.pwrite(descriptor, b"KK", 8)
print(flush=True)
sys.stdin.read()"""], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
other.stdout.readline()
descriptor = os.open("a/file", os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX, 8, 0)
os.pwrite(descriptor, b"HEAD", 0)
subprocess.run("dd of=a/file bs=4 seek=1 conv=notrunc status=none".split(), input=b"BODY", check=True)
if sys.argv[1] == "false":
    other.kill()
other.communicate()
try:
    os.fsync(descriptor)
    fcntl.lockf(descriptor, fcntl.LOCK_UN, 8, 0)
    os.close(descriptor)
    print("success")
except OSError as error:
    print(error)
PYTHON
) || report_setup_error "the holder failed before its fsync"
content=$(cowstore get /file -) || report_setup_error "cannot read the file"
[[ $result != success || $content == HEADBODY* ]] || report_bug "every call succeeded, but the file has $content instead of HEADBODY"
report_pass "the holder got $result, and the file has $content"
