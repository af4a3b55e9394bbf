#!/bin/bash
# Trigger: --metrics-address or --listen-address ends in a carriage return, or has a port above 65535.
# Expected (LM10): `init` refuses the address. Observed: it succeeds, and the node exits at every start.
# The control gives the same values to --address.
source "$(dirname "$(realpath "$0")")/../common.sh"
cowstore init --dir cluster --catalog c1=127.0.0.1:7400 >/dev/null || report_setup_error "init failed"
port=7410 accepted_count=0
add_server() {
  port=$((port + 1))
  cowstore init block-server "b$port" --dir cluster --store "$PWD/store$port" --address "127.0.0.1:$port" "$@"
}
add_server || report_setup_error "init refused a valid server"
for flag in --metrics-address --listen-address; do
  if $is_control; then flag=--address; fi
  for address in $'127.0.0.1:9410\r' 127.0.0.1:94100; do
    add_server "$flag" "$address" && accepted_count=$((accepted_count + 1))
  done
done
[ $accepted_count = 0 ] || report_bug "init accepted $accepted_count of 4 invalid addresses"
report_pass "init refused each invalid address"
