#!/bin/bash
# Trigger: an except clause opens a zip member, and raises the handled exception again inside its block.
# Expected (PY3): nothing is committed, as after the control's new exception. Observed: the archive is committed.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../scripts/scripts.bash"
start_cluster --catalogs 1
run_python_case "the archive is absent" <<'PYTHON'
member = fsspec.open("zip://report::cowstore:///reports.zip", "wb", zip={"mode": "w"})
with contextlib.suppress(KeyError):
    try:
        raise KeyError("frame")
    except KeyError as error:
        with member as file:
            file.write(b"part")
            raise KeyError("shot") if is_control else error
if filesystem.exists("/reports.zip"):
    report_bug("the archive was committed with a partial member")
PYTHON
