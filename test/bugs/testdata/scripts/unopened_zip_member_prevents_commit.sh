#!/bin/bash
# Trigger: a program writes two of the three members that fsspec.open_files returns for a chained zip URL.
# Expected (U8): the archive is committed, as by v0.2.0 with fsspec 2026.9. Observed: only a warning on stderr.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/scripts.bash"
start_cluster --catalogs 1
run_python_case "the archive is committed" <<'PYTHON'
import gc

def write_members():
    for member in fsspec.open_files("zip://*::cowstore:///parts.zip", "wb", num=2 if is_control else 3, zip={"mode": "w"})[:2]:
        with member as file:
            file.write(b"content")

write_members()
gc.collect()
if not filesystem.exists("/parts.zip"):
    report_bug("no call raised, and the archive is absent")
PYTHON
