#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: while the replicas run v0.1.0, another machine renames a working directory and an open file.
# Expected (M20): both follow the rename. The control upgrades the nodes first.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../upgrade/releases.bash"

start_cluster --set lease_ttl=5m --set retention=10m
if $is_control; then upgrade_nodes; fi
start_mount a
start_mount b
mkdir a/shot && echo old | tee a/shot/notes >a/scene || report_setup_error "cannot create the files"
python3 - <<'PYTHON' >failures || report_setup_error "the Python program failed"
import os, time
from pathlib import Path

remote_root, descriptor = Path("b").resolve(), os.open("a/scene", os.O_RDWR)
os.chdir("a/shot")
for name in "shot", "scene":
    (remote_root / name).rename(remote_root / f"{name}-renamed")
time.sleep(4)
os.write(descriptor, b"new")
for name, call in ("open in the working directory", Path("notes").read_text), ("close", lambda: os.close(descriptor)):
    try:
        call()
    except OSError as error:
        print(f"{name}: {error.strerror}.", end=" ")
PYTHON
[ ! -s failures ] || report_bug "$(cat failures)"
report_pass "both followed the rename"
