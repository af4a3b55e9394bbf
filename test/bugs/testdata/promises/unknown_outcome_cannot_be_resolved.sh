#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: `config set` times out after it has sent its request. Expected (CL3): exit code 6 comes with a resolve command.
# The control times out a commit instead.
source "$(dirname "$(realpath "$0")")/../common.sh"

start_cluster --catalogs 1
deadline=$((SECONDS + 15))
while [ $SECONDS -lt $deadline ]; do
  for ((timeout_microseconds = 1000; timeout_microseconds < 2000000; timeout_microseconds += timeout_microseconds / 10)); do
    arguments=(config set retention=1h)
    if $is_control; then arguments=(mkdir "/$RANDOM"); fi
    cowstore "${arguments[@]}" --timeout "${timeout_microseconds}us" >output 2>&1
    case $? in
      0) break ;;
      6)
        grep 'cowstore resolve' output || report_bug "exit code 6 without a resolve command: $(tr '\n' ' ' <output)"
        report_pass "the message has a resolve command"
        ;;
    esac
  done
done
report_pass "the race was missed: no command exited 6"
