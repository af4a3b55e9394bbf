#!/bin/bash
# Trigger: the bridge exits while its client holds a lock, and the next call is a read of an open file.
# Expected (PY9): the lock lasts, or a call raises BridgeError. Observed: two clients are in the locked block, without an error.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/scripts.bash"
start_cluster --catalogs 1
run_python_case "the holder kept its lock, or got an error" <<'PYTHON'
import signal

filesystem.pipe("/counter", b"0")
with cowstore.Client() as holder, contextlib.suppress(cowstore.Error), holder.lock("/counter"):
    with holder.open("/counter", "rb") as reader:
        if not is_control:
            bridge_pid = holder._launcher.get_bridge().pid
            os.kill(bridge_pid, signal.SIGTERM)
            os.waitid(os.P_PID, bridge_pid, os.WEXITED | os.WNOWAIT)
        count = int(reader.read())
    with client.lock("/counter", blocking=False):
        filesystem.pipe("/counter", b"%d" % (int(filesystem.cat("/counter")) + 1))
    with holder.open("/counter", "w") as writer:
        writer.write(str(count + 1))
    report_bug(f"two increments under the lock succeeded, and the counter is {filesystem.cat('/counter')}")
PYTHON
