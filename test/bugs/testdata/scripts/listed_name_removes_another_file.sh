#!/bin/bash
# Trigger: fsspec's rm gets the name of an existing file that contains brackets, as ls returns it.
# Expected (PY15): that file is removed, as by LocalFileSystem, or an exception. Observed: another file is removed.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/scripts.bash"
start_cluster --catalogs 1
run_python_case "the other file remains" <<'PYTHON'
filesystem.pipe({"/shot/take(1).exr" if is_control else "/shot/take[1].exr": b"", "/shot/take1.exr": b"final"})
for entry in filesystem.ls("/shot"):
    if entry["size"] == 0:
        with contextlib.suppress(ValueError):
            filesystem.rm(entry["name"])
if not client.exists("/shot/take1.exr"):
    report_bug(f"rm of the empty file removed /shot/take1.exr, and left {filesystem.find('/shot')}")
PYTHON
