#!/bin/bash
# shellcheck disable=SC2154
# operations-12: a commit of 4,000 operations at depth 140 is within the limits of v0.1.0, and exceeds the limit on steps (U8).
# Control: 1,000 operations.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1
operation_count=4000
if $is_control; then operation_count=1000; fi
/usr/bin/python3 - $operation_count <<'PYTHON' >refusal || report_setup_error "the client failed"
import sys
import cowstore

try:
    with cowstore.Client() as client, client.begin() as transaction:
        for index in range(int(sys.argv[1])):
            transaction.mkdir("/d" * 139 + f"/{index}")
except cowstore.Error as error:
    print(error)
PYTHON
! grep steps refusal || report_bug "the commit exceeds the limit on steps"
report_pass "the commit was not refused for its steps"
