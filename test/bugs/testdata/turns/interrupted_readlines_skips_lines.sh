#!/bin/bash
# Trigger: a signal handler raises during readlines() of a text file, and the call is repeated. The control sets no timer.
# Expected (PY2): the second call returns every line or requires a seek. Observed: it omits the first lines.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../scripts/scripts.bash"
start_cluster --catalogs 1 --set lease_ttl=5m --set cycle_interval=1h
run_python_case "no line was skipped" <<'PYTHON'
import signal

def raise_interrupt(_, frame):
    if frame.f_code.co_filename != __file__:
        raise KeyboardInterrupt

line_count = 100_000
filesystem.pipe("/frames", b"1\n" * line_count)
signal.signal(signal.SIGALRM, raise_interrupt)
for _ in range(3 if is_control else 40):
    with client.open("/frames", "r") as file:
        lines = [file.readline()]
        with contextlib.suppress(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0 if is_control else 0.002)
            lines += file.readlines()
        signal.setitimer(signal.ITIMER_REAL, 0)
        with contextlib.suppress(cowstore.Error):
            lines += file.readlines()
            if len(lines) != line_count:
                report_bug(f"the calls returned {len(lines)} of {line_count} lines")
                break
PYTHON
