#!/bin/bash
# Trigger: a user whose metadata limit has room for 16 entries stores 100 retained versions of one file.
# Expected (A14): the limit refuses the user. The control stores 100 files.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set retention=1h --set user_metadata_limit=4KiB
cowstore user add artist --output artist.toml && cowstore grant artist write / || report_setup_error "cannot add the user"
echo content >content
for index in $(seq 100); do
  path=/file
  if $is_control; then path+=$index; fi
  cowstore --config artist.toml put --force content "$path" >/dev/null || report_pass "commit $index was refused"
done
report_bug "the user stores $(cowstore history /file --json | jq length) versions"
