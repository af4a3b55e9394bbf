#!/bin/bash
# shellcheck disable=SC2154
# rollouts-5: just after a change of leader, `lock ls` omits shared locks that are held, and `lease ls` omits
# uncommitted bytes. Both exit 0 without a warning (L12, A13).
# Control: the leader stays.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --set epoch_interval=10s --set lease_ttl=10m --set retention=1h --set grace_period=1h --set cycle_interval=1h
echo content | cowstore put - /file >/dev/null || report_setup_error "put failed"
python3 - <<'PYTHON' &
import os, pathlib, time
import cowstore
clients = [cowstore.Client() for _ in range(4)]
locks = []
for client in clients:
    locks.append(client.lock("/file", shared=True))
    time.sleep(0.1)
file = client.open("/uncommitted", "wb")
file.write(os.urandom(4 << 20))
file.flush()
pathlib.Path("ready").touch()
time.sleep(300)
PYTHON
add_cleanup "kill $!"
wait_until 60 test -e ready || report_setup_error "the clients did not start"
list_holdings() {
  cowstore lock ls --json 2>>warnings | jq length >lock_count &
  cowstore lease ls --json 2>>warnings | jq 'map(.uncommitted_bytes) | add' >byte_count
  wait $!
  echo "lock_count=$(cat lock_count) uncommitted_bytes=$(cat byte_count)"
}
is_stable() { expected=$(list_holdings) && sleep 1 && [ "$(list_holdings)" = "$expected" ]; }
wait_until 60 is_stable || report_setup_error "the upload did not end"
deadline=$((SECONDS + 12))
while [ $SECONDS -lt $deadline ]; do
  leader=$(get_leader)
  leader_pid=$(get_pid "$leader")
  : >warnings
  $is_control || kill -KILL "$leader_pid"
  actual=$(list_holdings)
  if [ ! -s warnings ] && [ "$actual" != "$expected" ]; then
    sleep 3
    report_bug "before: $expected; after the election: $actual; 3 s later: $(list_holdings)"
  fi
  $is_control || start_nodes "$leader"
  sleep 1
done
report_pass "every listing had $expected"
