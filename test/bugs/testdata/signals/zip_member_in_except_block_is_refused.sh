#!/bin/bash
# Trigger: a member of a chained zip URL is written in an except block that began after fsspec.open.
# Expected (U8): the archive is committed. Observed: closing it raises the handled exception, and commits nothing.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../scripts/scripts.bash"
start_cluster --catalogs 1
run_python_case "the archive is committed" <<'PYTHON'
member = fsspec.open("zip://report::cowstore:///reports.zip", "wb", zip={"mode": "w"})
def write_report():
    with contextlib.suppress(KeyError), member as file:
        file.write(b"failed")
try:
    raise KeyError("frame")
except KeyError:
    if not is_control:
        write_report()
if is_control:
    write_report()
if not filesystem.exists("/reports.zip"):
    report_bug("the archive was not committed")
PYTHON
