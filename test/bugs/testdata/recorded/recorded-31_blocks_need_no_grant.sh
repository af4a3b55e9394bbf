#!/bin/bash
# Trigger: a user learns the digests of a file's blocks by opening it, and then loses every grant.
# Expected (A3): block servers refuse its blocks. The control revokes the user.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster
head -c 16M /dev/urandom | cowstore put - /show/scene && cowstore user add artist --output artist.toml &&
  cowstore grant artist read /show || report_setup_error "cannot create the file and the user"
command=(grant artist none /show)
if $is_control; then command=(user revoke artist); fi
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
[ "$byte_count" = 0 ] || report_bug "a user without any grant downloaded $byte_count bytes"
report_pass "the blocks are refused"
