#!/bin/bash
# Trigger: fsspec's rm gets a pattern with ** and maxdepth.
# Expected (PY15): it removes no file below maxdepth. Observed: it removes the matches at every depth.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/scripts.bash"
start_cluster --catalogs 1
run_python_case "the deep file remains" <<'PYTHON'
filesystem.pipe({"/show/scratch/a.exr": b"scratch", "/show/shot/final/a.exr": b"final"})
filesystem.rm("/show/*/*.exr" if is_control else "/show/**/*.exr", maxdepth=2)
if not client.exists("/show/shot/final/a.exr"):
    report_bug("rm with maxdepth=2 removed a file at depth 3")
PYTHON
