#!/bin/bash
# Trigger: a function writes a member through a zip:// URL in a `with` block. The control stores the archive at a file:// URL.
# Expected (PY2, U8): the archive exists, or a call raises. Observed: neither.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../scripts/scripts.bash"
start_cluster --catalogs 1 --set lease_ttl=5m --set cycle_interval=1h
run_python_case "the archive was stored, or a call raised" <<'PYTHON'
import gc, zipfile

url = "file://" + os.path.abspath("shot.zip") if is_control else "cowstore:///shot.zip"

def write_member():
    with fsspec.open("zip://notes::" + url, "wb", zip={"mode": "w"}) as file:
        file.write(b"text")

try:
    write_member()
except (cowstore.Error, ValueError):
    raise SystemExit
gc.collect()
try:
    with fsspec.open(url) as archive:
        assert zipfile.ZipFile(archive).read("notes") == b"text"
except FileNotFoundError:
    report_bug("no call raised, and the archive is absent")
PYTHON
