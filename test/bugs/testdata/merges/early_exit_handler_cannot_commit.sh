#!/bin/bash
# Trigger: an exit handler that closes a file is registered before the import of cowstore. The control imports first.
# Expected (PY2, U8): it commits, as with fd9302c. Observed: BridgeError, exit status 0, and no file.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1 --set lease_ttl=5m --set cycle_interval=1h
timeout 120 /usr/bin/python3 - "$is_control" 2>python.log <<'PYTHON' || report_setup_error "$(tail -1 python.log)"
import atexit, sys, tempfile

if sys.argv[1] == "true":
    import cowstore
directory = tempfile.TemporaryDirectory()  # Registers the exit handler of weakref.
atexit.register(lambda: file.close())
import cowstore

file = cowstore.Client().open("/notes", "w")
file.write("text")
PYTHON
cowstore stat /notes >/dev/null 2>&1 && report_pass "the exit handler committed"
report_bug "the file is absent: $(tail -1 python.log)"
