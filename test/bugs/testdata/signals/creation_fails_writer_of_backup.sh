#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns is_control.
# Trigger: before `upgrade finalize`, a mount renames NAME to NAME~, another opens NAME~ to append, and the first creates NAME.
# Expected (M17): the append succeeds. Observed: EBUSY, and a conflict copy. The control does not create NAME.
source "$(dirname "$(realpath "$0")")/../common.sh"

build_release
cluster_command=cowstore-v0.1.0 start_cluster --catalogs 1 --set lease_ttl=5m --set retention=10m
stop_nodes catalog-1 block-server-{1..4}
start_nodes catalog-1 block-server-{1..4}
cowstore status --wait --timeout 60s >/dev/null || report_setup_error "the cluster is not healthy"
start_mount a
start_mount b
{ echo first > a/log && mv a/log a/log~; } || report_setup_error "cannot rename the log"
result=$(python3 - "$is_control" <<'PYTHON'
import errno, sys
try:
    with open("b/log~", "a") as log:
        if sys.argv[1] == "false":
            open("a/log", "w").close()
        log.write("second\n")
except OSError as error:
    print(errno.errorcode[error.errno])
PYTHON
) || report_setup_error "the writer failed"
[ "$result" != EBUSY ] || report_bug "the only writer of log~ got EBUSY"
[ -z "$result" ] || report_setup_error "the append failed with $result"
report_pass "the append succeeded"
