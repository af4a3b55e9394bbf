#!/usr/bin/env bash
# Runs a test cluster on many machines, with several block servers on each. Run "generate" once, copy its directory and
# the binary to every machine, and run the other commands on each machine with any parallel shell.
#
#   fleet.sh generate COWSTORE FLEET_DIRECTORY DATA_DIRECTORY CAPACITY [INIT_FLAG]... <INVENTORY
#   fleet.sh start COWSTORE FLEET_DIRECTORY DATA_DIRECTORY HOST      starts that host's nodes
#   fleet.sh signal DATA_DIRECTORY SIGNAL                            signals the nodes that "start" started
#   fleet.sh load COWSTORE FLEET_DIRECTORY OUTPUT_PREFIX PROCESS_COUNT BENCH_ARGUMENT...
#   fleet.sh sample SECONDS                                          prints this machine's resource use and request rates
#
# Each inventory line is "catalog HOST" or "block-server HOST RACK SERVER_COUNT". DATA_DIRECTORY is the same absolute path
# on every machine, and CAPACITY limits each block server. A machine uses the ports from FIRST_PORT (7400) upwards, and
# serves each node's metrics on loopback 100 ports higher.
#
# "load" runs `cowstore bench` into OUTPUT_PREFIX-N.json and .log. The timed parts start at random within RAMP_SECONDS (1)
# of the Unix time START_TIME (now), or as soon after that as their files are ready.
set -euo pipefail
first_port=${FIRST_PORT:-7400}

generate_fleet() {
  local cowstore=$1 fleet=$2 data=$3 capacity=$4 inventory catalogs
  inventory=$(tr -d '\r')
  mapfile -t catalogs < <(awk -v port="$first_port" '$1 == "catalog" { print "--catalog=" $2 "-0=" $2 ":" port }' <<<"$inventory")
  "$cowstore" init --dir "$fleet" "${catalogs[@]}" --metrics-address "127.0.0.1:$((first_port + 100))" "${@:5}" >/dev/null
  awk -v port="$first_port" -v data="$data" -v capacity="$capacity" '$1 == "block-server" {
    for (i = 1; i <= $4; i++)
      print $2 "-" i, "--address=" $2 ":" port + i, "--metrics-address=127.0.0.1:" port + 100 + i, "--rack=" $3,
        "--store=" data "/" $2 "-" i "/data=" capacity
  }' <<<"$inventory" | xargs -L 1 -P "$(nproc)" "$cowstore" init block-server --dir "$fleet" >/dev/null
}

start_nodes() {
  local cowstore=$1 fleet=$2 data=$3 host=$4 node
  mkdir -p "$data"
  for source in "$fleet/$host"-*; do
    [[ ${source##*/} =~ ^"$host"-[0-9]+$ ]] || continue
    node=$data/${source##*/}
    [ -e "$node" ] || { cp -a "$source" "$node" && sync -f "$node"; }
    # The lock is held for as long as the node runs, so that a reused process ID is never signalled.
    (flock -n 9 && echo $BASHPID >"$node/pid" &&
      exec nohup "$cowstore" "$([[ $node == *-0 ]] && echo catalog || echo block-server)" run --config "$node/node.toml") \
      9>"$node/lock" >>"$node/node.log" 2>&1 &
  done
}

signal_nodes() {
  for lock in "$1"/*/lock; do
    [ ! -e "$lock" ] || flock -n "$lock" true || kill -s "$2" "$(cat "${lock%lock}pid")"
  done
}

# Each process has its own limit on file descriptors, and its own seed, so that arrivals are independent.
run_load() {
  local cowstore=$1 fleet=$2 prefix=$3 index start
  for index in $(seq "$4"); do
    start=$(date --iso-8601=seconds --date "@$((${START_TIME:-$EPOCHSECONDS} + RANDOM % ${RAMP_SECONDS:-1}))")
    "$cowstore" bench --config "$fleet/admin.toml" --json --seed "$SRANDOM" --start-at "$start" "${@:5}" \
      >"$prefix-$index.json" 2>"$prefix-$index.log" &
  done
  wait
}

read_counters() {
  local port
  awk -v tick_rate="$(getconf CLK_TCK)" '
    $1 == "cpu" { printf "machine_cores %f\n", ($2 + $3 + $4 + $7 + $8) / tick_rate }
    $2 ~ /^\(cowstore/ { printf "cowstore_cores %f\n", ($14 + $15) / tick_rate }
    $1 == "Tcp:" && $6 ~ /^[0-9]/ { print "dials", $6; print "accepts", $7 }
  ' <(cat /proc/stat /proc/net/snmp /proc/[0-9]*/stat 2>/dev/null)
  for port in $(seq $((first_port + 100)) $((first_port + 199))); do
    echo "url=http://127.0.0.1:$port/metrics"
  done | { curl --no-progress-meter --silent --parallel --max-time 5 --config - || true; } | sed -nE '
    s/^cowstore_request_duration_seconds_count.*method="(\w+)".* /\1 /p
    s/^cowstore_request_errors_total.*"overloaded".* /refusals /p'
}

sample_machine() {
  { read_counters; echo start "$EPOCHREALTIME"; sleep "$1"; read_counters; echo end "$EPOCHREALTIME"; } | awk '
    $1 == "start" || $1 == "end" { times[$1] = $2; next }
    { deltas[$1] += "start" in times ? $2 : -$2 }
    END { for (name in deltas) if (deltas[name] > 0) printf "%s=%.1f\n", name, deltas[name] / (times["end"] - times["start"]) }
  ' | sort | tr '\n' ' '
  awk '$1 == "TCP:" { printf "sockets=%d ", $3 } $1 == "AnonPages:" { printf "memory_mib=%d\n", $2 / 1024 }' /proc/net/sockstat /proc/meminfo
}

case ${1:-} in
  generate) generate_fleet "${@:2}" ;;
  start) start_nodes "${@:2}" ;;
  signal) signal_nodes "${@:2}" ;;
  load) run_load "${@:2}" ;;
  sample) sample_machine "${@:2}" ;;
  *) sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
