#!/bin/bash
# Trigger: the block servers are down while simplecache:: downloads a file, which is opened again after the outage.
# Expected (B3, PY2): the complete version. Observed: the truncated download, without an error.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/scripts.bash"
start_cluster --catalogs 1
run_python_case "the second open read the complete file" <<'PYTHON'
def control_block_servers(action):
    for index in range(1, 5):
        subprocess.run(["cowstore", "dev", action, f"block-server-{index}", "--dir", "cluster"], check=True, capture_output=True)

def read_file(timeout):
    options = {"simplecache": {"cache_storage": "cache"}, "cowstore": {"timeout": timeout}}
    with fsspec.open("simplecache::cowstore:///frames.csv", **options) as file:
        return file.read()

expected = os.urandom(200_000)
filesystem.pipe("/frames.csv", expected)
control_block_servers("stop")
if not is_control:
    with contextlib.suppress(cowstore.RefusedError):
        read_file(timeout=2)
control_block_servers("start")
assert filesystem.cat("/frames.csv") == expected
if (actual := read_file(timeout=60)) != expected:
    report_bug(f"after the outage, the read returned {len(actual)} of {len(expected)} bytes")
PYTHON
