#!/bin/bash
# Trigger: a finally clause closes a file of simplecache:: after an exception. The control has no cache.
# Expected (PY3): nothing is committed. Observed: the partial content replaces the file.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/scripts.bash"
start_cluster --catalogs 1
run_python_case "the file is unchanged" <<'PYTHON'
filesystem.pipe("/scene", b"old")
with contextlib.suppress(KeyError):
    file = fsspec.open("cowstore:///scene" if is_control else "simplecache::cowstore:///scene", "wb").open()
    try:
        file.write(b"part")
        raise KeyError("frame")
    finally:
        file.close()
if filesystem.cat("/scene") != b"old":
    report_bug("the partial content replaced the file")
PYTHON
