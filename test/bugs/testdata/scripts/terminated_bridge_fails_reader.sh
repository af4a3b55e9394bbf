#!/bin/bash
# Trigger: the bridge gets SIGTERM while a file is read. The control sends SIGKILL.
# Expected (PY11): the reader continues. Observed: UnavailableError, "context canceled", on a healthy cluster.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/scripts.bash"
start_cluster --catalogs 1
run_python_case "each reader continued" <<'PYTHON'
import signal

filesystem.pipe("/scene", os.urandom(100_000))
for _ in range(10):
    with cowstore.Client(cache_size=0) as other, other.open("/scene", "rb") as reader:
        os.kill(other._launcher.get_bridge().pid, signal.SIGKILL if is_control else signal.SIGTERM)
        try:
            for _ in range(20):
                reader.seek(0)
                reader.read()
        except cowstore.Error as error:
            report_bug(f"the read raised {error!r}")
            break
PYTHON
