#!/usr/bin/env bash
# Runs `cowstore bench farm` on 12 block servers that each send at most 200 Mbit/s, in a network namespace of its own.
# The second run kills a server after 5 s. It needs root, tc, and cowstore on PATH.
#
# Usage: benchmark-farm.sh [CLIENT_COUNT]
set -euo pipefail

if [[ ${1:-} != --in-namespace ]]; then
  exec unshare --net "$0" --in-namespace "${1:-300}"
fi
client_count=$2
directory=$(mktemp -d)
trap 'cowstore dev down --dir "$directory/cluster" >/dev/null; rm -r "$directory"' EXIT
export COWSTORE_CONFIG=$directory/cluster/admin.toml

list_server_field() {
  cowstore dev ls --dir "$directory/cluster" --json | jq -r ".[] | select(.role != \"catalog\") | .$1"
}

run_farm() {
  cowstore bench farm --json --clients "$client_count" --file-size 16MiB | jq -c .
}

ip link set lo up
cowstore dev up --dir "$directory/cluster" --catalogs 1 --block-servers 12 --set block_size=4MiB >/dev/null
tc qdisc add dev lo root handle 1: htb
for address in $(list_server_field address); do
  class=$(printf '1:%x' "${address##*:}")
  tc class add dev lo parent 1: classid "$class" htb rate 200mbit burst 256k cburst 256k quantum 65536
  tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip sport "${address##*:}" 0xffff flowid "$class"
done

run_farm
(sleep 5 && kill -KILL "$(list_server_field pid | tail -1)") &
run_farm
