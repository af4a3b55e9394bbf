#!/bin/bash
# Trigger: a file with a reader is opened for writing through /proc/self/fd, and changed through a mapping. The control opens it by name.
# Expected (M2): the reader keeps its version. Observed: it reads the uncommitted bytes.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1 --set lease_ttl=60s
start_mount a
printf old > a/file || report_setup_error "cannot prepare"
content=$(python3 - "$is_control" <<'PYTHON'
import mmap, os, sys
reader = os.open("a/file", os.O_RDONLY)
with mmap.mmap(os.open("a/file" if sys.argv[1] == "true" else f"/proc/self/fd/{reader}", os.O_RDWR), 0) as mapping:
    mapping[:] = b"new"
    print(os.pread(reader, 3, 0).decode())
PYTHON
) || report_setup_error "the program failed"
[ "$content" = old ] || report_bug "the reader read $content"
report_pass "the reader kept its version"
