#!/bin/bash
# Trigger: with fsspec 2022.11, a file of simplecache:: is closed after its transaction aborts. The control closes it before.
# Expected (PY13): nothing is committed. Observed: the close commits the file.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../scripts/scripts.bash"
start_cluster --catalogs 1
run_python_case "nothing is committed" <<'PYTHON'
cache = fsspec.filesystem("simplecache", fs=filesystem, cache_storage="cache")
with contextlib.suppress(KeyError), cache.transaction:
    file = cache.open("/scene", "wb")
    file.write(b"part")
    if is_control:
        file.close()
    raise KeyError("frame")
with contextlib.suppress(OSError):
    file.close()
if filesystem.exists("/scene"):
    report_bug("the file was committed, although the transaction aborted")
PYTHON
