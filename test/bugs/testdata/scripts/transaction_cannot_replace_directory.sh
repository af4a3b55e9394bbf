#!/bin/bash
# Trigger: an fsspec transaction removes a directory, and writes a file at its path.
# Expected (PY13): each change sees the earlier ones. Observed: IsDirectoryError.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/scripts.bash"
start_cluster --catalogs 1
run_python_case "the file replaced the directory" <<'PYTHON'
filesystem.pipe("/table.parquet/part0", b"part")
try:
    with contextlib.nullcontext() if is_control else filesystem.transaction:
        filesystem.rm("/table.parquet", recursive=True)
        filesystem.pipe("/table.parquet", b"compacted")
except cowstore.IsDirectoryError as error:
    report_bug(f"the write after the removal raised {error!r}")
PYTHON
