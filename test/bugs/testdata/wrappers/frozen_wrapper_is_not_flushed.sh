#!/bin/bash
# Trigger: gc.freeze() runs while an io.TextIOWrapper of a transaction's file has buffered text. The control omits it.
# Expected (PY1): the commit includes the text, or raises. Observed: it commits an empty file.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../scripts/scripts.bash"
start_cluster --catalogs 1
run_python_case "the text was committed" <<'PYTHON'
import gc, io

with filesystem.transaction:
    wrapper = io.TextIOWrapper(filesystem.open("/report", "wb"))
    wrapper.write("text")
    if not is_control:
        gc.freeze()
if (actual := filesystem.cat("/report")) != b"text":
    report_bug(f"no call raised, and the file has {actual}")
PYTHON
