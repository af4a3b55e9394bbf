#!/bin/bash
# Trigger: simplecache:: appends bytes that begin with the whole content of an uncached file. In the control they do not.
# Expected (PY1): the content is kept, or a call raises. PYTHON_BINARY must have fsspec 2025.3: 2022.11 and 2026.9 pass.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/scripts.bash"
start_cluster --catalogs 1
run_python_case "no content was lost" <<'PYTHON'
filesystem.pipe("/log", b"tick ")
appended = b"tock" if is_control else b"tick tock"
with contextlib.suppress(FileExistsError):
    with fsspec.open("simplecache::cowstore:///log", "ab") as file:
        file.write(appended)
    if (actual := filesystem.cat("/log")) != b"tick " + appended:
        report_bug(f"no call raised, and the file has {actual}")
PYTHON
