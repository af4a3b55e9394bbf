#!/usr/bin/env bash
# Measures a mirror between two clusters in network namespaces of their own. Each worker has a link of 1 Gbit/s with a
# round trip of 80 ms to the other site. It needs root, /dev/net/tun, Go, jq, curl, and cowstore on PATH.
#
# Usage: benchmark-mirror.sh first-copy WORKER_COUNT FILE_COUNT FILE_MIB
#        benchmark-mirror.sh studio WORKER_COUNT RATE SECONDS [FLAG_OF_BENCH]...
# WORKER_SITE is source (the default) or destination. BLOCK_SIZE defaults to 4MiB, or to 64KiB for studio.
set -euo pipefail

if [[ ${1:-} != --in-namespace ]]; then
  exec unshare --net "$0" --in-namespace "$@"
fi
workload=$2 worker_count=$3
shift 3
directory=$(mktemp -d)
process_ids=() worker_ids=()
trap 'kill "${process_ids[@]}" 2>/dev/null; wait; rm -r "$directory"' EXIT
go build -C "$(dirname "$0")" -o "$directory/delayed-link" ./delayed-link
cd "$directory"
chmod 755 .

# The workers' site is this namespace. The other one belongs to a process that only waits.
unshare --net sleep infinity &
process_ids+=($!)
remote=(nsenter --net=/proc/$!/ns/net)
until [[ $(readlink /proc/$!/ns/net) != $(readlink /proc/$$/ns/net) ]]; do sleep 0.1; done
if [[ ${WORKER_SITE:-source} == source ]]; then
  at_source=() at_destination=("${remote[@]}") source_host=10.1.0.1 destination_host=10.2.0.1 data_direction=tx
else
  at_source=("${remote[@]}") at_destination=() source_host=10.2.0.1 destination_host=10.1.0.1 data_direction=rx
fi

# create_links routes each worker, by its user ID, over its own link.
create_links() {
  ip link set lo up && ip address add 10.1.0.0/24 dev lo
  "${remote[@]}" sh -c 'ip link set lo up && ip address add 10.2.0.0/24 dev lo'
  for ((index = 1; index <= worker_count; index++)); do
    ./delayed-link "near$index" "far$index" &
    process_ids+=($!)
    until ip link set "far$index" netns "${process_ids[0]}" 2>/dev/null; do sleep 0.1; done
    ip link set "near$index" mtu 9000 txqueuelen 10000 up && ip address add "10.3.0.$index/32" dev "near$index"
    ip route add 10.2.0.0/24 dev "near$index" table "$index"
    ip rule add uidrange "$((2000 + index))-$((2000 + index))" lookup "$index"
    "${remote[@]}" sh -c "ip link set far$index mtu 9000 txqueuelen 10000 up && ip route add 10.3.0.$index dev far$index"
  done
}

# start_cluster NAME HOST [COMMAND_PREFIX]... starts 3 replicas, 6 block servers and 2 proxies, each on its own address.
start_cluster() {
  local name=$1 network=${2%.*} index=0 role node
  shift 2
  for role in catalog{,,} block-server{,,,,,} proxy{,}; do
    index=$((index + 1))
    echo "$role $role-$index $network.$index:$((7400 + index)) rack-$((index % 3))" \
      "$([[ $role != block-server ]] || echo "$directory/$name-store-$index")"
    mkdir "$name-store-$index"
  done | cowstore init --dir "$name" --inventory - --set "block_size=$block_size" >/dev/null
  for node in "$name"/*/node.toml; do
    role=$(basename "${node%-*}")
    "$@" cowstore "$role" run --config "$node" --log-level error &
    process_ids+=($!)
  done
  "$@" cowstore status --wait --config "$name/admin.toml" >/dev/null
  "$@" cowstore user add mirror --output "$name.toml" --config "$name/admin.toml" >/dev/null
  chmod 644 "$name.toml"
}

run_at_source() { "${at_source[@]}" cowstore --config source/admin.toml "$@"; }
run_at_destination() { "${at_destination[@]}" cowstore --config destination/admin.toml "$@"; }

start_workers() {
  worker_ids=()
  for ((index = 1; index <= worker_count; index++)); do
    setpriv --reuid $((2000 + index)) cowstore mirror run /show --config source.toml --to destination.toml \
      --log-level "${LOG_LEVEL:-info}" "$@" &
    worker_ids+=($!) process_ids+=($!)
  done
}

count_link_bytes() {
  ip -statistics -json link | jq "[.[] | select(.ifname | startswith(\"near\")).stats64.$data_direction.bytes] | add"
}

count_stored_bytes() {
  for port in {9404..9409}; do "${at_source[@]}" curl --silent "127.0.0.1:$port/metrics"; done |
    awk '/^cowstore_store_live_bytes/ { sum += $2 } END { printf "%.0f", sum / 3 }'
}

measure_first_copy() {
  local start=$EPOCHREALTIME process_id
  start_workers
  for process_id in "${worker_ids[@]}"; do wait "$process_id"; done
  jq --null-input --compact-output "($EPOCHREALTIME - $start) as \$seconds | $(count_stored_bytes) as \$stored |
    {seconds: \$seconds, stored_bytes: \$stored, link_shares: (\$stored / \$seconds / 125e6),
     link_bytes_over_stored: ($(count_link_bytes) / \$stored)}"
}

# sample_lag prints the age of a file that the source rewrites every 0.2 s, as the destination shows it.
sample_lag() {
  while [[ -e running ]]; do
    echo | run_at_source put - /show/clock --force >/dev/null
    sleep 0.2
  done &
  while [[ -e running ]]; do
    if modified_time=$(run_at_destination stat /show/clock --json 2>/dev/null | jq -r .modified_time); then
      echo "$EPOCHREALTIME - $(date --date "$modified_time" +%s.%N)" | jq --null-input --from-file /dev/stdin
    fi
    sleep 0.2
  done
}

measure_studio() {
  local rate=$1 seconds=$2 stored_bytes link_bytes bench_id sampler_id
  shift 2
  echo 0 >rate
  run_at_source bench studio --parent /show --rate "$rate" --rate-file rate --duration 1h --keep-files --json \
    --latency-log latencies "$@" >bench.json &
  bench_id=$!
  process_ids+=($!)
  echo 1 >rate.new && mv rate.new rate
  until [[ -s latencies ]]; do sleep 1; done
  measure_first_copy
  start_workers --follow
  stored_bytes=$(count_stored_bytes) link_bytes=$(count_link_bytes)
  touch running
  sample_lag >lags &
  sampler_id=$!
  echo "$rate" >rate.new && mv rate.new rate
  sleep "$seconds"
  rm rate running
  wait "$bench_id" "$sampler_id"
  kill "${worker_ids[@]}" && wait "${worker_ids[@]}"
  start_workers && wait "${worker_ids[@]}"
  jq --slurp --compact-output "sort | {
    publishes_per_s: ($(grep -c ',publish,.*,true' latencies) / $seconds), lag_median: .[length / 2 | floor], lag_max: last,
    link_bytes_over_stored: (($(count_link_bytes) - $link_bytes) / ($(count_stored_bytes) - $stored_bytes))}" lags
}

block_size=${BLOCK_SIZE:-$([[ $workload == studio ]] && echo 64KiB || echo 4MiB)}
create_links
start_cluster source "$source_host" "${at_source[@]}"
start_cluster destination "$destination_host" "${at_destination[@]}"
run_at_source grant mirror read /show >/dev/null
run_at_destination grant mirror write /show >/dev/null
run_at_source mkdir /show >/dev/null
if [[ $workload == studio ]]; then
  measure_studio "$@"
else
  head --bytes "$2M" /dev/urandom >content
  seq "$1" | "${at_source[@]}" xargs --max-procs 4 -I{} cowstore --config source/admin.toml put content /show/{} >/dev/null
  measure_first_copy
fi
