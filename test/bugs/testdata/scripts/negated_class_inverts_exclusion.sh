#!/bin/bash
# Trigger: an --exclude pattern has a negated class, such as `[!a]*`.
# Expected (CL19): it matches as in a shell, or is refused. Observed: it excludes the names that it should keep, with exit code 0.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1
mkdir tree && touch tree/asset tree/scratch || report_setup_error "cannot create the local tree"
pattern='[!a]*'
if $is_control; then pattern='[^a]*'; fi
cowstore put -r tree /tree --exclude "$pattern"
case $? in 0) ;; 2) report_pass "the pattern was refused" ;; *) report_setup_error "put failed" ;; esac
listing=$(cowstore ls /tree --json) || report_setup_error "ls failed"
paths=$(jq -r 'map(.path) | join(" ")' <<<"$listing")
[ "$paths" = /tree/asset ] || report_bug "put -r stored $paths instead of /tree/asset"
report_pass "only the asset was stored"
