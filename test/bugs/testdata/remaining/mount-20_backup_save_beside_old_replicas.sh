#!/bin/bash
# Trigger: while the replicas run v0.1.0, a save by rename overlaps another machine's save with a backup, in a directory of over 1,024 entries. The control upgrades them first.
# Expected (M18): EBUSY. Observed: the rename replaces the other save.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../upgrade/releases.bash"
start_cluster --set lease_ttl=60s
! $is_control || upgrade_nodes
mkdir shot && touch shot/frame{1..1024} && cowstore put -r shot /shot >/dev/null || report_setup_error "cannot create the files"
start_mount a --root /shot
start_mount b --root /shot
echo old > a/scene && echo b > b/scene@ && echo a > a/next && mv b/scene b/scene1 && mv b/scene@ b/scene || report_setup_error "cannot prepare"
! mv a/next a/scene || report_bug "the rename replaced the other machine's save"
report_pass "the second save is a conflict"
