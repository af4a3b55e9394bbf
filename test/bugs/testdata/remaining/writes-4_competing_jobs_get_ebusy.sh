#!/bin/bash
# Trigger: four loops of `(flock -n 9; echo PID >&9) 9>lock` on two mounts. A race: about 1 of 1,000 attempts under load.
# Expected (L3): each is granted or refused. Observed: EBUSY, or a conflict copy.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set retention=10m
start_mount a
start_mount b
echo 0 > a/lock
mount_points=(a a b b) process_ids=()
! $is_control || mount_points=(a)
for mount_point in "${mount_points[@]}"; do
  for _ in $(seq 600); do
    (flock -n 9 || exit; echo $BASHPID >&9; sleep 0.0$((RANDOM % 5))) 9> "$mount_point/lock"
  done 2>> errors &
  process_ids+=($!)
done
wait "${process_ids[@]}"
[ ! -s errors ] && [ "$(ls b)" = lock ] || report_bug "errors: $(sort -u errors); files: $(echo b/*)"
report_pass "no request failed"
