#!/bin/bash
# Trigger: a grant is removed during a save, while another descriptor has also written. The control leaves a read grant.
# Expected (M7, M10): no close gives EBUSY, since nobody else has committed. Observed: one does.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../connectors/connectors.bash"
start_stable_cluster --catalogs 1
{ cowstore user add mira --output mira.toml && cowstore grant mira write /; } >/dev/null || report_setup_error "cannot add the user"
echo old | cowstore put - /shot/scene >/dev/null || report_setup_error "put failed"
start_mount a --config mira.toml
run_python_case <<'PYTHON'
import errno, os, subprocess
descriptors = [os.open("a/shot/scene", os.O_WRONLY) for _ in range(2)]
for descriptor in descriptors:
    os.write(descriptor, b"new")
subprocess.run(["cowstore", "grant", "mira", "read" if is_control else "none", "/shot"], check=True, capture_output=True)
for descriptor in descriptors:
    try:
        os.close(descriptor)
    except OSError as error:
        if error.errno == errno.EBUSY:
            print("close gave EBUSY without a conflict")
PYTHON
