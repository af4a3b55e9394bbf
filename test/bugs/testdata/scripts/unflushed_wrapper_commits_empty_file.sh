#!/bin/bash
# Trigger: a transaction ends while an io.TextIOWrapper around one of its files has buffered text.
# Expected (PY5): the text is committed, or a call raises. Observed: an empty file.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/scripts.bash"
start_cluster --catalogs 1
run_python_case "the text was committed" <<'PYTHON'
import io

with contextlib.suppress(cowstore.Error, ValueError):
    with client.begin() as transaction:
        wrapper = io.TextIOWrapper(transaction.open("/notes", "wb"))
        wrapper.write("text")
        if is_control:
            wrapper.flush()
    wrapper.close()
    if (actual := filesystem.cat("/notes")) != b"text":
        report_bug(f"no call raised, and the file has {actual}")
PYTHON
