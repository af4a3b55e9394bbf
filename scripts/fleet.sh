#!/usr/bin/env bash
# Runs a test cluster and its load on many machines.
#
#   fleet.sh generate FLEET_DIRECTORY [NAME=VALUE]... <INVENTORY
#       builds the commit HEAD and configures every node. The assignments override fleet_plan.sh
#   FLEET_DIRECTORY/fleet.sh on HOST STEP [ARGUMENT]...
#       runs a step on HOST, which has a copy of the directory. A step does nothing on a host of another role, so any
#       parallel shell can send it to all hosts
#   FLEET_DIRECTORY/fleet.sh report DIRECTORY
#       merges and judges the archives of "collect" that are below DIRECTORY, and writes each phase's breakdown there
#
# An inventory line is "catalog HOST", "block-server HOST RACK SERVER_COUNT", "proxy HOST RACK", "load HOST" or
# "catalog-load HOST". Without a "load" host, the catalog runs alone.
#
#   start                  starts the host's nodes, and samples their metrics
#   boot                   is "start" without the catalog's restart markers, for a power loss that keeps tmpfs
#   schedule UNIX_TIME     runs the plan's phases and their faults from that time on. The hosts' clocks must agree
#   stop [SIGNAL]          signals every process that the steps started
#   profile NAME SECONDS   saves a CPU profile of the host's first node
#   collect DIRECTORY      writes the host's logs and results to DIRECTORY/HOST.tar.zst
#
# fleet_load.sh has the steps of the load hosts.
set -euo pipefail
shopt -s nullglob
script_directory=$(dirname "$(realpath "$0")")

# format_local_address HOST PORT_OFFSET gives each host its own loopback address, so that hosts can share a machine.
format_local_address() {
  awk -v host="$1" -v port=$((first_port + $2)) '$2 == host { print "127.1." int(NR / 256) "." NR % 256 ":" port }' \
    "$fleet/inventory"
}

load_plan() {
  fleet=$1
  # shellcheck source=scripts/fleet_plan.sh
  source "$fleet/fleet_plan.sh"
  export COWSTORE_CONFIG=$fleet/nodes/admin.toml PATH=$fleet/bin:$PATH
}

generate_fleet() {
  local catalogs host rack count index
  if ! git -C "$script_directory" diff --quiet HEAD; then
    echo "the working tree has uncommitted changes" >&2 && exit 1
  fi
  mkdir "$1"
  tr -d '\r' | awk NF >"$1/inventory"
  cp "$script_directory"/fleet*.sh "$1"
  grep -q '^load ' "$1/inventory" || cat "$1/fleet_plan_catalog.sh" >>"$1/fleet_plan.sh"
  printf '%s\n' "${@:2}" >>"$1/fleet_plan.sh"
  load_plan "$(realpath "$1")"
  git -C "$script_directory" rev-parse HEAD >"$fleet/commit"
  go build -C "$script_directory/.." -o "$fleet/bin/" ./cmd/cowstore ./test/faults ./test/fleet
  mapfile -t catalogs < <(awk -v port="$first_port" '$1 == "catalog" { print "--catalog=" $2 "-0=" $2 ":" port }' \
    "$fleet/inventory")
  cowstore init --dir "$fleet/nodes" "${catalogs[@]}" "${settings[@]/#/--set=}" >/dev/null
  while read -r role host rack count; do
    [[ $role != proxy ]] ||
      cowstore init proxy "$host-0" --dir "$fleet/nodes" --address "$host:$first_port" --rack "$rack" >/dev/null
    [[ $role != catalog && $role != proxy ]] || set_local_addresses "$host" 0
    for index in $(seq "${count:-0}"); do
      cowstore init block-server "$host-$index" --dir "$fleet/nodes" --address "$host:$((first_port + index))" \
        --rack "$rack" --store "$data_directory/$host-$index/data=$store_capacity" >/dev/null
      set_local_addresses "$host" "$index"
    done
  done <"$fleet/inventory"
}

set_local_addresses() {
  sed -i -e "1i metrics_address = \"$(format_local_address "$1" $((100 + $2)))\"" \
    -e "1i profile_address = \"$(format_local_address "$1" $((200 + $2)))\"" \
    -e '/^metrics_address/d' "$fleet/nodes/$1-$2/node.toml"
}

run_step() {
  load_plan "$script_directory"
  host=$1
  read -r role host_index host_count server_count < <(awk -v host="$host" '
    $2 == host { role = $1; host_index = counts[$1] + 0; server_count = $4 + 0 }
    { counts[$1]++ }
    END { if (role) print role, host_index, counts[role], server_count }' "$fleet/inventory") ||
    { echo "host=$host is not in the inventory" >&2 && exit 2; }
  case $role in
    catalog | proxy) node_indexes=(0) ;;
    *) mapfile -t node_indexes < <(seq "$server_count") ;;
  esac
  mkdir -p "$log_directory/$role/$host"
  cd "$log_directory/$role/$host"
  # shellcheck source=scripts/fleet_load.sh
  source "$fleet/fleet_load.sh"
  # shellcheck source=scripts/fleet_side_load.sh
  source "$fleet/fleet_side_load.sh"
  # shellcheck source=scripts/fleet_schedule.sh
  source "$fleet/fleet_schedule.sh"
  case $2 in
    start) start_nodes ;;
    boot) remove_restart_markers; start_nodes ;;
    schedule) run_schedule "$3" ;;
    stop) signal_processes "${3:-TERM}" ./*.lock ;;
    profile) save_profile "${@:3}" ;;
    collect) collect_results "$3" ;;
    *) [[ $role != *load ]] || run_load_step "${@:2}" ;;
  esac
}

# start_process NAME COMMAND... holds NAME.lock while the command runs, so that a reused process ID is never signalled.
start_process() {
  {
    flock -n 9 || return 0
    (trap '' HUP && "${@:2}") >>"$1.out" 2>>"$1.log" &
    echo $! >"$1.pid"
  } 9>"$1.lock"
}

signal_processes() {
  local lock
  for lock in "${@:2}"; do
    flock -n "$lock" true || kill -s "$1" "$(cat "${lock%lock}pid")" || true
  done
}

remove_restart_markers() {
  [[ $role != catalog ]] || sed -n 's/^marker_directory = //p' "$fleet/nodes/$host-0/node.toml" | xargs rm -rf
}

start_nodes() {
  local index node
  mkdir -p "$data_directory"
  # Servers that share few cores use 14% less CPU time with one thread each (journal/full-size-with-proxies.md).
  ((server_count < 2 * $(nproc))) || local -x GOMAXPROCS=1
  for index in "${node_indexes[@]}"; do
    node=$data_directory/$host-$index
    [[ -e $node ]] || { cp -a "$fleet/nodes/$host-$index" "$node" && sync -f "$node"; }
    start_process "node-$index" exec cowstore "$role" run --config "$node/node.toml"
  done
  start_process samples sample_metrics
}

# sample_metrics prints lines of "UNIX_TIME NAME VALUE", with each value summed over the host's nodes.
sample_metrics() {
  while sleep $((sample_interval_s - EPOCHSECONDS % sample_interval_s)) 9>&-; do
    { read_machine_metrics && read_node_metrics; } 9>&- | awk -v time="$EPOCHSECONDS" '
      { sums[$1] += $2 }
      END { for (name in sums) if (sums[name] || name ~ /^store/) printf "%d %s %.2f\n", time, name, sums[name] }' 9>&- || true
  done
}

read_machine_metrics() {
  awk -v tick_rate="$(getconf CLK_TCK)" '
    $1 == "cpu" {
      printf "machine_cpu_seconds_total %f\n", ($2 + $3 + $4 + $7 + $8) / tick_rate
      printf "idle_seconds_total %f\ndisk_wait_seconds_total %f\n", $5 / tick_rate, $6 / tick_rate
      printf "stolen_seconds_total %f\n", $9 / tick_rate
    }
    $1 == "Tcp:" && $6 ~ /^[0-9]/ { printf "segments_total %.0f\n", $11 + $12 }
    $2 ~ /^\(cowstore/ { printf "cowstore_cpu_seconds_total %f\n", ($14 + $15) / tick_rate }
    $1 == "Tcp:" && $6 ~ /^[0-9]/ { print "dials_total", $6 "\naccepts_total", $7 "\nretransmissions_total", $13 }
    $1 == "TCP:" { print "sockets", $3 }
    $1 == "AnonPages:" { print "memory_mib", int($2 / 1024) }
  ' <(cat /proc/stat /proc/net/{snmp,sockstat} /proc/meminfo /proc/[0-9]*/stat 2>/dev/null)
  echo file_system_bytes "$(df --output=used -B1 "$data_directory" | tail -1)"
}

read_node_metrics() {
  local index
  for index in "${node_indexes[@]}"; do
    curl --silent --max-time 4 "http://$(format_local_address "$host" $((100 + index)))/metrics" ||
      echo cowstore_failed_scrapes 1
  done | sed -nE '
    s/^cowstore_request_duration_seconds_count.*method="(\w+)".* /\1_total /p
    s/^cowstore_request_duration_seconds_sum.*method="(\w+)".* /\1_seconds_total /p
    s/^cowstore_request_errors_total.*"overloaded".* /refusals_total /p
    s/^cowstore_request_errors_total.*code="(\w+) ?(\w*).* /errors_\1\2_total /p
    s/^cowstore_([a-z_]*)\{(cause|lane)="(\w+)"\} /\3_\1 /p
    /_bucket\{/!s/^cowstore_([a-z_]*)(\{.*\})? /\1 /p'
}

save_profile() {
  ((${#node_indexes[@]} == 0)) || curl --silent --output "$1.pprof" \
    "http://$(format_local_address "$host" $((200 + node_indexes[0])))/debug/pprof/profile?seconds=$2"
}

collect_results() {
  local latency_logs=(./*.csv)
  ((${#latency_logs[@]} == 0)) || fleet reduce "${latency_logs[@]}" >latencies.json
  [[ ! -e phases ]] || save_breakdowns
  tar -C "$log_directory" --exclude='*.'{csv,record,lock,pid} --warning=no-file-changed -c "$role/$host" |
    zstd -12 -qfo "$1/$host.tar.zst" || ((PIPESTATUS[0] == 1 && PIPESTATUS[1] == 0))
}

save_breakdowns() {
  local name phase_workload start_time end_time
  while read -r name phase_workload start_time end_time _; do
    cowstore bench merge --json --from "$(format_time "$start_time")" --to "$(format_time "$end_time")" \
      "$phase_workload"-*.csv | jq -c 'del(.timeline)' >"breakdown-$phase_workload-$name.json" &
  done <phases
  wait
}

report_results() {
  local name
  load_plan "$script_directory"
  mkdir -p "$1/hosts"
  find "$1" -name '*.tar.zst' -exec tar -C "$1/hosts" -xf {} ';'
  for name in $(find "$1/hosts" -name 'breakdown-*.json' -printf '%f\n' | sort -u); do
    cowstore bench merge "$1"/hosts/*/*/"$name" >"$1/${name%.json}.txt" || true
  done
  fleet report --inventory "$fleet/inventory" --timeline "$1/timeline.csv" --purge-delay "${purge_delay_s}s" \
    --garbage-deadline "${garbage_deadline_s}s" "${@:2}" "$1/hosts"
}

case ${1:-} in
  generate) generate_fleet "${@:2}" ;;
  on) run_step "${@:2}" ;;
  report) report_results "${@:2}" ;;
  *) sed -n '2,/^set /s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
