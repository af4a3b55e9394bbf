#!/bin/bash
# Trigger: fsspec's recursive copy of a tree whose symlink points to its own destination.
# Expected (PY15, as for mv): the file survives. Observed: a symlink loop replaces it, and nothing is raised.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/scripts.bash"
start_cluster --catalogs 1
run_python_case "the file survived" <<'PYTHON'
filesystem.pipe({"/published/wood.exr": b"texture", "/library/wood.exr": b"texture", "/work/scene.usd": b"scene"})
client.symlink("/library/wood.exr" if is_control else "/published/wood.exr", "/work/wood.exr")
with contextlib.suppress(ValueError):
    filesystem.copy("/work/", "/published/", recursive=True)
if not filesystem.isfile("/published/wood.exr"):
    report_bug(f"/published/wood.exr is now a symlink to {client.stat('/published/wood.exr').symlink_target}")
PYTHON
