#!/bin/bash
# Trigger: 96 clients are suspended with reads in flight. In the control they have none.
# Expected: another client's read is not delayed. Observed: it waits until the servers close the stalled connections.
source "$(dirname "$(realpath "$0")")/../common.sh"
build_client stalled_readers.go stalled_readers
start_cluster --catalogs 1 --block-servers 3 --set block_size=16MiB --set lease_ttl=5m --set cycle_interval=1h
# Without relays, the readers of one file load the servers as readers of different files do.
sed -i '1i relay_cache_size = "0"' cluster/block-server-*/node.toml
stop_nodes block-server-{1..3}
cowstore dev up --dir cluster >/dev/null || report_setup_error "the servers did not restart"
head -c 64M /dev/urandom | cowstore put - /large >/dev/null || report_setup_error "put failed"
server_pids=("$(get_pid block-server-1)" "$(get_pid block-server-2)" "$(get_pid block-server-3)")
coproc exec stalled_readers
readers_pid=$!
add_cleanup "kill -KILL $readers_pid; kill -CONT ${server_pids[*]}"
read -r -u "${COPROC[0]}" || report_setup_error "the readers did not connect"

# The servers pause while the requests are sent, so that no response is read before the suspension.
kill -STOP "${server_pids[@]}"
$is_control || echo >&"${COPROC[1]}"
sleep 1
kill -STOP "$readers_pid"
kill -CONT "${server_pids[@]}"
sleep 0.3
start=$(date +%s%3N)
stalled_readers once || report_setup_error "the read failed"
elapsed_ms=$(($(date +%s%3N) - start))
if [ $elapsed_ms -ge 1000 ] && grep -q 'closing a stalled connection' cluster/block-server-*/node.log; then
  report_bug "a read of 6 MiB took $elapsed_ms ms behind the stalled connections"
fi
report_pass "a read of 6 MiB took $elapsed_ms ms"
