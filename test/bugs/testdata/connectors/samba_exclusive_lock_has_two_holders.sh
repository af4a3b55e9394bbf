#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: SMB workstations on two gateways lock the same range exclusively through read-only handles.
# Expected: the second is refused, as on one gateway. Observed: both hold the lock.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/connectors.bash"

start_stable_cluster --block-servers 3
start_mount a
start_mount b
start_samba a
start_samba b
echo content > a/scene
holder_count=$(PYTHONPATH=$script_directory /usr/bin/python3 - "$is_control" <<'PYTHON'
import sys
from smb_client import LOCK_EXCLUSIVE, READ_ACCESS, WRITE_ACCESS, Workstation

access = READ_ACCESS | WRITE_ACCESS if sys.argv[1] == "true" else READ_ACCESS
workstations = [Workstation("a"), Workstation("b")]
print(sum(each.set_lock(each.open_file("scene", access), LOCK_EXCLUSIVE) == 0 for each in workstations))
PYTHON
) || report_setup_error "the SMB clients failed"
[ "$holder_count" = 1 ] || report_bug "$holder_count workstations hold the exclusive lock"
report_pass "one workstation holds the exclusive lock"
