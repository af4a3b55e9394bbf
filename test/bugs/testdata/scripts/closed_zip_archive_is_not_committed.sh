#!/bin/bash
# Trigger: fsspec's zip file system writes an archive at a cowstore:// URL, and is closed. The control passes it an open file.
# Expected (PY2): the archive is committed, or close raises. Observed: it is absent, with only a warning.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/scripts.bash"
start_cluster --catalogs 1
run_python_case "the archive exists, or an exception was raised" <<'PYTHON'
import gc

def write_archive(output):
    archive = fsspec.filesystem("zip", fo=output, mode="w")
    with archive.open("scene", "wb") as file:
        file.write(b"scene")
    archive.close()

write_archive(f"file://{os.getcwd()}/local.zip")
with contextlib.suppress(cowstore.Error, ValueError):
    if is_control:
        with filesystem.open("/shot.zip", "wb") as output:
            write_archive(contextlib.nullcontext(output))
    else:
        write_archive("cowstore:///shot.zip")
    gc.collect()
    if not client.exists("/shot.zip"):
        report_bug(f"close() returned, but /shot.zip is absent; the local archive has {os.path.getsize('local.zip')} bytes")
PYTHON
