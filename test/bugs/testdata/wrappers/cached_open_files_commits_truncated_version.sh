#!/bin/bash
# Trigger: a with block of fsspec.open_files writes through simplecache::. The control has no cache.
# Expected (PY2): each version is complete. Observed: a version without the buffered bytes is committed first.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../scripts/scripts.bash"
start_cluster --catalogs 1
run_python_case "each version is complete" <<'PYTHON'
with fsspec.open_files(("" if is_control else "simplecache::") + "cowstore:///part-*", "wb", num=1) as files:
    files[0].write(bytes(1 << 20))
    files[0].write(b"tail")
sizes = [entry.size for entry in client.list_history("/part-0")]
if set(sizes) != {(1 << 20) + 4}:
    report_bug(f"the committed versions have sizes {sizes}")
PYTHON
