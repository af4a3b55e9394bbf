#!/bin/bash
# Trigger: on a mount without root, two threads of a process that the mount may not trace wait for each other's open file
# description locks, which a third thread releases after 3 s. In the control, the mount may trace the process.
# Expected (L3): both waits succeed, as on a local disk. Observed: one gets EDEADLK.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../connectors/connectors.bash"
start_cluster --catalogs 1 --set lease_ttl=60s
export is_control
run_as_user <<'BASH'
timeout 60 python3 - "$is_control" <<'PYTHON'
import concurrent.futures, ctypes, errno, fcntl, os, struct, sys, time
PR_SET_DUMPABLE = 4
ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, int(sys.argv[1] == "true"), 0, 0, 0)
def set_lock(descriptor, lock_type, offset):
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", lock_type, os.SEEK_SET, offset, 1, 0))
def list_wait_errors(path):
    descriptors = [os.open(path, os.O_RDWR | os.O_CREAT) for _ in range(2)]
    for offset, descriptor in enumerate(descriptors):
        set_lock(descriptor, fcntl.F_WRLCK, offset)
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        waits = [pool.submit(set_lock, descriptor, fcntl.F_WRLCK, 1 - offset) for offset, descriptor in enumerate(descriptors)]
        time.sleep(3)
        for offset, descriptor in enumerate(descriptors):
            set_lock(descriptor, fcntl.F_UNLCK, offset)
    return [wait.exception().errno for wait in waits if wait.exception()]
assert not list_wait_errors("local")
errors = list_wait_errors("store/file")
sys.exit(3 if errno.EDEADLK in errors else len(errors))
PYTHON
BASH
case $? in 0) report_pass "both waits succeeded" ;; 3) report_bug "F_OFD_SETLKW gave EDEADLK" ;; *) report_setup_error "the program failed" ;; esac
