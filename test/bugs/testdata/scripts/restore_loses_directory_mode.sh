#!/bin/bash
# Trigger: after `rm -r`, one file is restored, and then the whole tree.
# Expected (CL16): `restore -r` undoes the removal. Observed: the parents of that file have mode 755 instead of 2770.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1
mkdir -p tree/shot && touch tree/shot/scene tree/shot/notes && chmod 2770 tree/shot || report_setup_error "cannot create the local tree"
cowstore config set retention=1h && cowstore put -r tree /show && cowstore rm -r /show || report_setup_error "cannot store the tree"
$is_control || cowstore restore /show/shot/scene || report_setup_error "restore failed"
cowstore restore -r /show && cowstore get -r /show restored || report_setup_error "restore -r failed"
mode=$(stat -c %a restored/shot)
[ "$mode" = 2770 ] || report_bug "the restored directory has mode $mode instead of 2770"
report_pass "the directory has its mode"
