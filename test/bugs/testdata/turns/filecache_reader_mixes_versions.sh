#!/bin/bash
# Trigger: filecache downloads a new version while a reader has the old one open. The control does not open the file again.
# Expected (B3, PY2): the reader gets one version. Observed: bytes of both.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../scripts/scripts.bash"
start_cluster --catalogs 1 --set lease_ttl=5m --set cycle_interval=1h
run_python_case "the reader got one version" <<'PYTHON'
size = 1 << 20
cache = fsspec.filesystem("filecache", fs=filesystem, check_files=True, cache_storage="cache")
filesystem.pipe("/scene", b"a" * size)
with cache.open("/scene") as reader:
    content = reader.read(10)
    filesystem.pipe("/scene", b"b" * size)
    if not is_control:
        cache.open("/scene").close()
    content += reader.read()
if content != b"a" * size:
    report_bug(f"the reader got {content.count(b'a')} bytes of the old version and {content.count(b'b')} of the new one")
PYTHON
