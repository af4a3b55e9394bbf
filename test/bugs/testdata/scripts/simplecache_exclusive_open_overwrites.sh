#!/bin/bash
# Trigger: simplecache:: opens an existing file with mode xb.
# Expected (PY1): FileExistsError. Observed: the file is replaced.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/scripts.bash"
start_cluster --catalogs 1
run_python_case "the file is unchanged" <<'PYTHON'
filesystem.pipe("/scene", b"old")
with contextlib.suppress(FileExistsError):
    with fsspec.open("cowstore:///scene" if is_control else "simplecache::cowstore:///scene", "xb") as file:
        file.write(b"new")
if filesystem.cat("/scene") != b"old":
    report_bug("mode xb replaced an existing file")
PYTHON
