#!/bin/bash
# Trigger: every copy of a file's blocks is damaged, and a server that holds some is drained.
# Expected (P15): the drain ends, or fails with the cause. The control has no damage.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster
/usr/bin/python3 -c 'import os, sys; [sys.stdout.buffer.write(b"DATA-BLOCK-MARKER" + os.urandom(65536 - 17)) for _ in range(128)]' >file
for index in 1 2 3 4; do cowstore put file "/file$index" || report_setup_error "put failed"; done
stop_nodes block-server-{1..4}
$is_control || /usr/bin/python3 - cluster/block-server-*/data/segments/*.segment <<'PYTHON'
import os, re, sys
for path in sys.argv[1:]:
    with open(path, "r+b") as segment:
        for match in re.finditer(b"DATA-BLOCK-MARKER", segment.read()):
            os.pwrite(segment.fileno(), b"E", match.start())
PYTHON
start_nodes block-server-{1..4}
timeout 40 cowstore server drain block-server-1
[ $? != 124 ] || report_bug "the drain still waits after 40 s"
report_pass "the drain ended"
