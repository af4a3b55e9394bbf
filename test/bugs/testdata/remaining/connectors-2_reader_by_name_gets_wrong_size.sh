#!/bin/bash
# Trigger: a reader has opened a file by its name, and another process saves it through /proc/self/fd, as Samba does.
# Expected (M2): each read returns the opened version. Observed: an early end of file, or NUL bytes.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster
start_mount a
printf old > a/file
python3 - "$is_control" <<'PYTHON'
import os, sys
reader, contents = os.open("a/file", os.O_RDONLY), set()
if os.fork() == 0:
    for _ in range(100):
        with open("a/file" if sys.argv[1] == "true" else f"/proc/self/fd/{reader}", "w") as writer:
            writer.write("a longer save")
    os._exit(0)
while os.waitpid(-1, os.WNOHANG)[0] == 0:
    contents.add(os.pread(reader, 100, 0))
sys.exit(0 if contents == {b"old"} else 3)
PYTHON
case $? in 0) report_pass "all reads were right" ;; 3) report_bug "a read had the wrong size" ;; *) report_setup_error "the program failed" ;; esac
