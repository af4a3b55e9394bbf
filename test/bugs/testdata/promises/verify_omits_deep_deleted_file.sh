#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: renames and removals move a deleted file over 4,096 levels deep, and all block servers are then stopped.
# Expected (G19): verify lists that file, which can still be restored. In the control it is 2,000 levels deep.
source "$(dirname "$(realpath "$0")")/../common.sh"

start_cluster --catalogs 1 --set retention=1h --set cycle_interval=1h
round_count=20
if $is_control; then round_count=8; fi
head -c 200K /dev/urandom | cowstore put - /0/file || report_setup_error "put failed"
python3 - $round_count <<'PYTHON' || report_setup_error "the client failed"
import sys
import cowstore

with cowstore.Client() as client:
    for index in range(int(sys.argv[1])):
        client.rename(f"/{index}", f"/{index + 1}" + "/d" * 250)
        client.remove(f"/{index + 1}/d", recursive=True)
PYTHON
stop_nodes block-server-{1..4}
cowstore verify --timeout 3s >report 2>&1 && report_bug "verify passes without a readable copy of the file: $(head -c 200 report | xargs)"
report_pass "verify fails"
