# shellcheck disable=SC2034,SC2046,SC2183 # faults.sh sources this file, and addresses are split into words on purpose.
# The script runs in new network, mount and PID namespaces, so its links, mounts and processes end with it.
# Each host has its own network namespace on one bridge: cN is a catalog replica, bN a block server, pN a proxy, wN a workstation.
if [ -z "$work_directory" ]; then
  work_directory=$(mktemp -d); export work_directory; trap 'rm -rf --one-file-system "$work_directory"' EXIT
  unshare --net --mount --pid --fork --kill-child --mount-proc bash "$(realpath "$0")" "$@"; exit
fi
script_directory=$(dirname "$(realpath "${BASH_SOURCE[0]}")"); cd "$work_directory" || exit 1
export COWSTORE_CONFIG=$work_directory/cluster/admin.toml
mount -t tmpfs none /run; mount -t tmpfs none /dev/shm
ip link add name switch up type bridge
nft add table bridge faults; nft add chain bridge faults forward '{ type filter hook forward priority 0; }'
declare -A process_ids

get_ip() { case $1 in c*) echo "198.18.0.${1#c}";; b*) echo "198.18.1.${1#b}";; w*) echo "198.18.2.${1#w}";; p*) echo "198.18.3.${1#p}";; esac; }
add_host() { # gso_max_segs=1 makes the bridge see single packets.
  ip netns add "$1"; ip link add name "port-$1" mtu "${mtu:-1500}" up master switch type veth peer name eth0 netns "$1"
  ip -n "$1" address add "$(get_ip "$1")/16" dev eth0
  ip -n "$1" link set dev eth0 address "$(printf '02:00:%02x:%02x:%02x:%02x' $(get_ip "$1" | tr . ' '))"
  ip -n "$1" link set dev eth0 mtu "${mtu:-1500}" gso_max_segs 1 up; ip -n "$1" link set dev lo up
}
run_on() { local host=$1; shift; nsenter --net="/run/netns/$host" "$@"; }
start_on() { # Usage: start_on HOST NAME COMMAND... Appends the output to NAME.log and sets process_ids[NAME].
  local host=$1 name=$2; shift 2
  nsenter --net="/run/netns/$host" "$@" >> "$name.log" 2>&1 &
  process_ids[$name]=$!
}
start_nodes() {
  local name role
  for name; do
    case $name in c*) role=catalog;; p*) role=proxy;; *) role=block-server;; esac
    start_on "$name" "$name" cowstore $role run --config "cluster/$name/node.toml"
  done
}
kill_processes() { local name; for name; do kill -9 "${process_ids[$name]}"; wait "${process_ids[$name]}"; done 2> /dev/null; }
run_cli() { run_on w1 cowstore "$@"; }
create_block_server() {
  add_host "$1"
  cowstore init block-server "$1" --dir cluster --address "$(get_ip "$1"):7410" --store "$PWD/cluster/$1/data" "${@:2}" > /dev/null
}
create_cluster() { # The arguments go to `cowstore init`.
  local name options=(); catalogs=$(seq -f c%g "${catalog_count:-3}"); servers=$(seq -f b%g "${server_count:-5}")
  for name in $catalogs; do add_host "$name"; options+=(--catalog "$name=$(get_ip "$name"):7400"); done
  "${INIT_BINARY:-cowstore}" init --dir cluster "${options[@]}" --set "block_size=${block_size:-64KiB}" "$@" > /dev/null
  for name in $servers; do create_block_server "$name"; done
  add_host w1; add_host w2
}
wait_until_healthy() { run_cli status --wait --timeout "${1:-60s}" > /dev/null 2>&1 || echo "not healthy after ${1:-60s}"; }

drop_packets() { nft add rule bridge faults forward "$@" drop; } # The arguments are an nftables match.
drop_between() { # Usage: drop_between ADDRESSES ADDRESSES [MATCH...]
  drop_packets ip saddr "$1" ip daddr "$2" "${@:3}"; drop_packets ip saddr "$2" ip daddr "$1" "${@:3}"
}
heal_network() { nft flush chain bridge faults forward; }
all_hosts=198.18.0.0/16 all_catalogs=198.18.0.0/24 all_servers=198.18.1.0/24 all_workstations=198.18.2.0/24 all_proxies=198.18.3.0/24
