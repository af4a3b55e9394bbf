#!/bin/bash
# Trigger: one commit removes the parent of a directory above its quota, and recreates less in it by an inode path.
# Expected (A16): a commit that lowers the sum passes. Observed: the quota refuses it. With an absolute path it passes.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster
for name in a b; do head -c 500 /dev/urandom | cowstore put - /show/shot/$name >/dev/null || report_setup_error "put failed"; done
cowstore quota set /show/shot 100 >/dev/null
directory=inode:$(cowstore stat / --json | jq .inode)
if $is_control; then directory=; fi
/usr/bin/python3 - "$directory" <<'PYTHON' 2>errors || report_bug "$(tail -1 errors)"
import sys
import cowstore

with cowstore.Client() as client, client.begin() as transaction:
    transaction.remove("/show", recursive=True)
    with transaction.open(sys.argv[1] + "/show/shot/note", "wb") as note:
        note.write(bytes(200))
PYTHON
report_pass "the commit passed"
