#!/bin/bash
# Trigger: a function writes a member of a zip archive by a chained URL, in an fsspec transaction. The control closes the archive.
# Expected (PY13, U8): a valid archive, as with fd9302c, or an error. Observed: it is committed without its directory.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../scripts/scripts.bash"
start_cluster --catalogs 1 --set lease_ttl=5m --set cycle_interval=1h
run_python_case "no damaged archive was committed" <<'PYTHON'
import io, zipfile

def write_member():
    member = fsspec.open("zip://notes::cowstore:///shot.zip", "wb", zip={"mode": "w"})
    with member as file:
        file.write(b"text")
    if is_control:
        member.fs.close()

with contextlib.suppress(cowstore.Error):
    with filesystem.transaction:
        write_member()
    if not zipfile.is_zipfile(io.BytesIO(content := filesystem.cat("/shot.zip"))):
        report_bug(f"no call raised, and the {len(content)} committed bytes are not a zip archive")
PYTHON
