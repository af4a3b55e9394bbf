#!/bin/bash
# Trigger: a user learns the digests of a file's blocks by opening it, and then loses that grant and keeps another.
# Expected (A3): block servers refuse its blocks. In the control, the user has no other grant.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster
head -c 16M /dev/urandom | cowstore put - /show/scene && cowstore user add artist --output artist.toml &&
  cowstore grant artist read /show || report_setup_error "cannot create the file and the user"
$is_control || cowstore grant artist read /other || report_setup_error "cannot add the second grant"
command=(grant artist none /show)
byte_count=$(/usr/bin/python3 - "${command[@]}" <<'PYTHON'
import subprocess, sys, time, cowstore
reader = cowstore.Client("artist.toml", timeout=10).open("/show/scene", "rb")
subprocess.run(["cowstore", *sys.argv[1:]], check=True, stdout=sys.stderr)
time.sleep(3)
try:
    print(len(reader.read()))
except cowstore.Error:
    print(0)
PYTHON
) || report_setup_error "the client failed"
[ "$byte_count" = 0 ] || report_bug "a user without a grant on the file downloaded $byte_count bytes"
report_pass "the blocks are refused"
