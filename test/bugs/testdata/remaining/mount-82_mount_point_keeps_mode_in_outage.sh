#!/bin/bash
# Trigger: the catalog stops after another machine's chmod of the mount's root. The control calls stat before it stops too.
# Expected (mount.md): the new mode, or an error. Observed: the old mode, against which the kernel checks a search.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../connectors/connectors.bash"
start_stable_cluster --catalogs 1
cowstore mkdir /show >/dev/null || report_setup_error "mkdir failed"
start_mount a
start_mount b --allow-other --root /show
chmod 700 a/show || report_setup_error "chmod failed"
if $is_control; then stat b >/dev/null; fi
stop_nodes catalog-1
mode=$(stat -c %a b) || report_pass "stat failed"
[ "$mode" = 700 ] || report_bug "the mount point has mode $mode after chmod 700"
report_pass "the mount point has the new mode"
