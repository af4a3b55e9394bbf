#!/bin/bash
# Trigger: a small append commits during each attempt to append 2 MiB. The control appends 512 KiB.
# Expected (O12): an attempt commits. Observed: each gets ErrConflict.
source "$(dirname "$(realpath "$0")")/../common.sh"
build_client recorded-50_large_append.go large-append
start_cluster --set lease_ttl=5m --set retention=1h
echo header | cowstore put - /log >/dev/null || report_setup_error "put failed"
large-append "$is_control"
case $? in
  0) report_pass "the append committed";;
  1) report_bug "every attempt of the append got ErrConflict";;
  *) report_setup_error "the client failed";;
esac
