#!/bin/bash
# Trigger: a user reopens an O_PATH descriptor through /proc after another machine's chmod. The control opens by name.
# Expected (mount.md): EACCES. Observed: the user reads the file.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../connectors/connectors.bash"
start_stable_cluster --catalogs 1
start_mount a
start_mount b --allow-other
{ echo content > a/scene && chmod 644 a/scene; } || report_setup_error "cannot create the file"
run_python_case <<'PYTHON'
import contextlib, os
descriptor = os.open("b/scene", os.O_PATH)
os.chmod("a/scene", 0o600)
os.chdir("b")
os.setuid(2002)
with contextlib.suppress(PermissionError):
    open("scene" if is_control else f"/proc/self/fd/{descriptor}").read()
    print("user 2002 read root's file of mode 600")
PYTHON
