#!/bin/bash
# Trigger: `init` creates the directory for the cluster's keys.
# Expected (C11): it syncs that directory's parent. The control looks for a sync of the directory itself.
source "$(dirname "$(realpath "$0")")/../common.sh"
strace -f -y -e trace=fsync,fdatasync -o trace cowstore init --dir studio --catalog c1=127.0.0.1:7400 || report_setup_error "init failed"
directory=$(realpath .)
if $is_control; then directory+=/studio; fi
grep -qF "<$directory>" trace || report_bug "$directory was not synced"
report_pass "$directory was synced"
