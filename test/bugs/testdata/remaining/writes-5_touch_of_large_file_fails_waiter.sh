#!/bin/bash
# Trigger: the holder of a lock writes 2,100 separate ranges of a large file and touches it, while another mount waits after O_TRUNC.
# Expected (L3, L6): the waiter gets the lock. Observed: EBUSY.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set retention=10m
start_mount a
start_mount b
echo old > a/lock
exec 8> a/lock
flock 8
sh -c 'exec 9> b/lock; flock 9' 8>&- &
waiter_id=$!
sleep 2
head -c 100K /dev/urandom >&8
$is_control || python3 -c 'import os; [os.pwrite(8, b"x", 2 * index) for index in range(2100)]'
sync a/lock
touch -c a/lock
exec 8>&-
wait $waiter_id || report_bug "the waiter's flock failed"
report_pass "the waiter got the lock"
