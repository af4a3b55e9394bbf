#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: another machine runs chmod on a file during a save by rename.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../writes/writes.bash"

run_mount_case <<'PYTHON'
Path("b/scene").write_bytes(b"old")
Path("a/next").write_bytes(b"new")
if not is_control:
    os.chmod("b/scene", 0o664)
try:
    os.rename("a/next", "a/scene")
except OSError as error:
    print(error, os.listdir("b"))
PYTHON
