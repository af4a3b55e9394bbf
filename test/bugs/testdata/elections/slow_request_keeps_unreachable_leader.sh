#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: a workstation reaches only the followers, while another repeats `upgrade status`, which a paused block server delays.
# Expected (O5): the leader resigns, and no request fails. The control omits `upgrade status`.
source "$(dirname "$(realpath "$0")")/../common.sh"

# The links, mounts and processes end with these namespaces.
if [ -z "${IS_IN_NAMESPACES:-}" ]; then
  cd "$repository" || exit 2
  IS_IN_NAMESPACES=1 TMPDIR=$work_directory unshare --net --mount --pid --fork --kill-child --mount-proc bash "$script_directory/$(basename "$0")" "$@"
  exit
fi
run_on() { nsenter --net="/run/netns/$1" "${@:2}"; }
get_status_field() { run_on host7 cowstore status --json | jq -c "$1"; }

# Hosts 1 to 3 are catalog replicas, 4 to 6 block servers, and 7 and 8 workstations.
mount -t tmpfs none /run && mount -t tmpfs none /dev/shm && ip link add name switch up type bridge || report_setup_error "cannot create the bridge"
for index in {1..8}; do
  ip netns add "host$index" && ip link add name "port$index" up master switch type veth peer name eth0 netns "host$index" &&
    printf '%s\n' "address add 198.18.0.$index/24 dev eth0" "link set dev eth0 up" "link set dev lo up" | ip -n "host$index" -batch - ||
    report_setup_error "cannot add host$index"
done
cowstore init --dir cluster --catalog host1=198.18.0.1:7400 --catalog host2=198.18.0.2:7400 --catalog host3=198.18.0.3:7400 >/dev/null ||
  report_setup_error "init failed"
for index in 4 5 6; do
  cowstore init block-server "host$index" --dir cluster --address "198.18.0.$index:7410" --store "$PWD/store$index" >/dev/null ||
    report_setup_error "init of host$index failed"
  nsenter --net="/run/netns/host$index" cowstore block-server run --config "cluster/host$index/node.toml" >/dev/null 2>&1 &
  server_pid=$!
done
for index in 1 2 3; do run_on "host$index" cowstore catalog run --config "cluster/host$index/node.toml" >/dev/null 2>&1 & done
run_on host7 cowstore status --wait --timeout 90s >/dev/null || report_setup_error "the cluster did not become healthy"
leader=$(get_status_field .leader | jq -r .)
[ -n "$leader" ] || report_setup_error "no leader"
kill -STOP "$server_pid"
$is_control || run_on host7 bash -c 'while true; do cowstore upgrade status; done' >/dev/null 2>&1 &
sleep 5
ip -n "$leader" route add blackhole 198.18.0.8/32 || report_setup_error "cannot add the route"
run_on host8 cowstore mkdir /host8 --timeout "${REQUEST_TIMEOUT:-12s}" ||
  report_bug "mkdir exited $?; the leader was $leader, and the status is $(get_status_field '{leader, healthy, alerts: [.alerts[].name]}')"
report_pass "mkdir succeeded"
