#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: one commit has 2,500 forced clones of a file with 1,000 extended attributes, which is within the limits of v0.2.0.
# Expected (LM3, U8): it commits. The control has 1,000 clones.
source "$(dirname "$(realpath "$0")")/../common.sh"

start_cluster --catalogs 1 --set lease_ttl=5m
clone_count=2500
if $is_control; then clone_count=1000; fi
python3 - $clone_count <<'PYTHON' >refusal || report_setup_error "the client failed"
import sys
import cowstore

with cowstore.Client(timeout=120) as client:
    for path in "/source", "/clone":
        client.open(path, "w").close()
    client.set_attributes("/source", extended_attributes={f"user.{index}": b"" for index in range(1000)})
    try:
        with client.begin() as transaction:
            for _ in range(int(sys.argv[1])):
                transaction.clone("/source", "/clone", force=True)
    except cowstore.InvalidArgumentError as error:
        print(error)
PYTHON
[ ! -s refusal ] || report_bug "$(cat refusal)"
report_pass "the commit succeeded"
