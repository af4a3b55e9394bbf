#!/bin/bash
# Trigger: fsspec's get downloads into a NamedTemporaryFile, which the program then reads. The control opens it again.
# Expected (U8): the content, as with fd9302c and with file://. Observed: no bytes, and no error.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../scripts/scripts.bash"
start_cluster --catalogs 1 --set lease_ttl=5m --set cycle_interval=1h
run_python_case "the open file has the download" <<'PYTHON'
import tempfile

filesystem.pipe("/notes", b"text")
with tempfile.NamedTemporaryFile() as file:
    filesystem.get("/notes", file.name)
    if (actual := (open(file.name, "rb") if is_control else file).read()) != b"text":
        report_bug(f"get succeeded, and the open file has {actual}")
PYTHON
