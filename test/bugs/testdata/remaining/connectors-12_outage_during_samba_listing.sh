#!/bin/bash
# Trigger: an outage that outlasts the mount's timeout begins while an SMB workstation lists a directory.
# Expected: an error, or all files. Observed: a successful listing that omits files.
source "$(dirname "$(realpath "$0")")/../common.sh"
script_directory=$script_directory/../connectors
source "$script_directory/connectors.bash"
start_stable_cluster --block-servers 3
mkdir files && touch files/scene{1..5000} && cowstore put -r files /files >/dev/null || report_setup_error "cannot create the files"
start_mount a --timeout 3s --root /files
start_samba a
mapfile -t catalog_pids < <(for index in 1 2 3; do get_pid catalog-$index; done)
add_cleanup "kill -CONT ${catalog_pids[*]}"
run_python_case "${catalog_pids[@]}" <<'PYTHON'
import contextlib, os, signal, sys, threading
from smb_client import SessionError, Workstation

workstation = Workstation("a")
for pid in [] if is_control else sys.argv[1:]:
    threading.Timer(0.5, os.kill, [int(pid), signal.SIGSTOP]).start()
with contextlib.suppress(SessionError):
    if (count := len(workstation.list_root()) - 2) != 5000:
        print(f"the listing succeeded with {count} of 5000 files")
PYTHON
