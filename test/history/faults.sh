# Sourced by a fault run with the arguments RECORD_DIRECTORY SECONDS [FAULT...]. The run defines start_client for w2, w3 and w4.
# It may set after_fault to a command that follows each fault.
# shellcheck disable=SC2034,SC2046,SC2091,SC2154,SC2155,SC2207 # Drawn words become arguments and commands on purpose.
source "$(dirname "$(realpath "${BASH_SOURCE[0]}")")/hosts.sh"; source "$script_directory/disks.sh"
record=$1 duration=$2; faults=("${@:3}"); mkdir -p "$record"; mtu=9000; export TMPDIR=$work_directory BLOCK_SIZE=${BLOCK_SIZE:-4096} GOMAXPROCS=2
[ $# -gt 2 ] || faults=(kill_node kill_node pause_node pause_node isolate_node cut_one_way cut_link cut_node_power cut_site_power kill_all_nodes
  kill_client pause_client isolate_client end_lease empty_disk restore_old_disk lose_minority_disks change_membership drain_server
  stop_server_past_repair_delay replace_server)
: "${PROXY_COUNT:=2}"
[ $# -gt 2 ] || ((PROXY_COUNT == 0)) || faults+=(kill_proxies kill_proxies kill_proxies_of_held_commits pause_proxies isolate_proxies cut_proxy_power replace_proxy)
draw_word() { shuf -n "${count:-1}" -e "$@"; }
sleep_randomly() { sleep "$((RANDOM % $1)).$((RANDOM % 10))"; }
find_leader() { run_cli status --json --timeout 2s 2> /dev/null | jq -er '.leader | select(. != "")' || draw_word $catalogs; }
draw_node() { case $((RANDOM % ${NODE_DRAW_RANGE:-4})) in 0|1) find_leader;; 2) draw_word $catalogs;; *) draw_word $servers;; esac; }
log_fault() { echo "${EPOCHREALTIME/./}000 ${FUNCNAME[1]} $*" >> "$record/faults.log"; }
is_healthy() { run_cli status --wait --timeout "${1:-25s}" > status.log 2>&1 || { log_fault "not healthy"; cat status.log >> "$record/faults.log"; false; }; }

inject_nothing() { sleep 1; }
kill_node() { local node=${1:-$(draw_node)}; log_fault $node; kill_processes $node; sleep_randomly 3; start_nodes $node; }
pause_node() { local node=$(draw_node); log_fault $node; kill -STOP ${process_ids[$node]}; sleep_randomly 4; kill -CONT ${process_ids[$node]}; }
isolate_node() { local node=$(draw_node); log_fault $node; drop_between $(get_ip $node) $(draw_word $all_hosts $all_catalogs $all_catalogs); sleep_randomly 5; heal_network; }
cut_one_way() {
  local pair=($(count=2 draw_word $(get_ip $(draw_node)) $(draw_word $all_hosts $all_catalogs $all_workstations $all_servers ${proxies:+$all_proxies})))
  log_fault "${pair[@]}"; drop_packets ip saddr ${pair[0]} ip daddr ${pair[1]}; sleep_randomly 5; heal_network
}
cut_link() { log_fault; drop_between $(get_ip $(find_leader)) $(get_ip $(draw_word $catalogs)); sleep_randomly 3; kill_node; heal_network; }
cut_node_power() { local node=$(draw_node); log_fault $node; cut_power $node; sleep_randomly 2; start_nodes $node; }
cut_site_power() { local nodes=$(draw_word "$(echo $catalogs)" "$(echo $servers)" "$(echo $catalogs $servers $proxies)"); log_fault $nodes; cut_power $nodes; start_nodes $nodes; sleep 3; }
kill_all_nodes() { log_fault; kill_processes $catalogs $servers $proxies; start_nodes $catalogs $servers $proxies; sleep 2; }
kill_client() { local client=$(draw_word w2 w3 w4); log_fault $client; kill_processes $client; start_client $client; }
pause_client() { local pid=${process_ids[$(draw_word w2 w3 w4)]}; log_fault $pid; kill -STOP $pid; { sleep_randomly 16; kill -CONT $pid; } 2> /dev/null & }
isolate_client() { local client=$(draw_word w2 w3 w4); log_fault ${process_ids[$client]}; ip link set port-$client nomaster; { sleep_randomly 14; ip link set port-$client master switch; } & }
end_lease() {
  local lease=$(run_cli lease ls --json --timeout 2s | jq -r '.[] | select(.pinned_versions > 0).id' | shuf -n 1)
  log_fault $lease; run_cli lease end $lease --timeout 2s
} > /dev/null 2>&1
save_disk() { kill_processes $1; rm -rf old-$1; cp -a --sparse=always cluster/$1/data old-$1; start_nodes $1; }
empty_disk() { # Only in a healthy cluster, so that a majority and two copies survive.
  is_healthy || return; local node=$(draw_node); log_fault $node
  kill_processes $node; rm -rf cluster/$node/data/*; start_nodes $node; sleep_randomly 2; $(draw_word kill_node pause_node); sleep 2
}
restore_old_disk() {
  is_healthy || return; local node=$(draw_node); [ -d old-$node ] || { save_disk $node; return; }
  log_fault $node; $(draw_word kill_processes cut_power) $node; mv cluster/$node/data newer; mv old-$node cluster/$node/data; mv newer old-$node
  sync -f cluster/$node; start_nodes $node; sleep_randomly 2; $(draw_word kill_node pause_node); sleep 2
}
lose_minority_disks() { # The largest minority of the catalog, with its leader, reboots on old or empty disks.
  is_healthy || return; local node nodes=$({ find_leader; shuf -e $catalogs; } | awk '!seen[$0]++' | head -$((($(wc -w <<< $catalogs) - 1) / 2)))
  log_fault $nodes; cut_power $nodes
  for node in $nodes; do mkdir -p old-$node; mv cluster/$node/data newer; mv old-$node cluster/$node/data; mv newer old-$node; sync -f cluster/$node; done
  start_nodes $nodes; $(draw_word kill_node pause_node cut_one_way cut_site_power kill_all_nodes); sleep 2
}
last_catalog=${catalog_count:-3}
change_membership() {
  is_healthy || return; local node pid
  if (($(wc -w <<< $catalogs) <= 3 + RANDOM % 2)); then
    node=c$((++last_catalog)); log_fault add $node; add_host $node
    cowstore init catalog $node --dir cluster --address $(get_ip $node):7400; create_node_disks $node; start_nodes $node
    run_cli catalog add $node $(get_ip $node):7400 & pid=$!; $(draw_word kill_node pause_node inject_nothing)
    wait $pid || run_cli catalog add $node $(get_ip $node):7400; catalogs+=" $node"
  else
    node=$(draw_word $catalogs); log_fault remove $node
    run_cli catalog remove $node & pid=$!; $(draw_word kill_node pause_node inject_nothing)
    wait $pid || { sleep 2; run_cli catalog remove $node; }
    run_cli catalog ls > members.log && ! grep -qw $node members.log || return
    kill_processes $node; catalogs=$(tr ' ' '\n' <<< $catalogs | grep -vx $node)
  fi
} >> "$record/faults.log" 2>&1
drain_server() { local node=$(draw_word $servers); log_fault $node; run_cli server drain $node --no-wait; kill_node; run_cli server drain $node --cancel; } > /dev/null 2>&1
stop_server_past_repair_delay() {
  local node=$(draw_word $servers) other; log_fault $node; cut_power $node; sleep 6
  until other=$(draw_node); [ $other != $node ]; do :; done; kill_node $other; sleep_randomly 5; start_nodes $node
}
last_server=${server_count:-4}
replace_server() {
  is_healthy || return; local added=b$((++last_server)) node=$(draw_word $servers); log_fault $node $added
  create_block_server $added; create_node_disks $added; start_nodes $added; servers+=" $added"; sleep 1
  run_cli server drain $node --no-wait; $(draw_word kill_node pause_node cut_node_power cut_site_power)
  run_on w1 timeout 90 cowstore server drain $node && run_cli server remove $node || { run_cli server drain $node --cancel; return; }
  kill_processes $node; servers=$(tr ' ' '\n' <<< $servers | grep -vx $node)
} >> "$record/faults.log" 2>&1
last_proxy=0 proxies=
add_proxy() {
  local name=p$((++last_proxy)); add_host $name
  cowstore init proxy $name --dir cluster --address $(get_ip $name):7420 --rack rack-$last_proxy > /dev/null
  create_node_disks $name; start_nodes $name; proxies+=" $name"
}
enable_level_3() { # The checker's model has no retained bytes, so their limit must never refuse a commit.
  local index; run_cli config set retained_quota_factor=1000000 > /dev/null || echo "VIOLATION: config set failed"
  for ((index = 0; index < PROXY_COUNT; index++)); do add_proxy; done
}
draw_proxies() { count=$((1 + RANDOM % 2 * PROXY_COUNT)) draw_word $proxies; } # One, all, or none before an upgrade is finalized.
signal_processes() { local name; for name in "${@:2}"; do kill -$1 ${process_ids[$name]}; done; }
kill_proxies() { local nodes=$(draw_proxies); log_fault $nodes; kill_processes $nodes; sleep_randomly 4; start_nodes $nodes; }
kill_proxies_of_held_commits() { # The catalog executes commits whose answers never reach the proxies, which then die.
  local nodes=$(draw_proxies); log_fault $nodes; drop_packets ip saddr $all_catalogs ip daddr $all_proxies; sleep 0.$((1 + RANDOM % 9))
  kill_processes $nodes; heal_network; $(draw_word kill_node inject_nothing); start_nodes $nodes
}
pause_proxies() { local nodes=$(draw_proxies); log_fault $nodes; signal_processes STOP $nodes; sleep_randomly 9; signal_processes CONT $nodes; }
isolate_proxies() {
  local node peers=$(draw_word $all_hosts $all_catalogs $(get_ip $(find_leader)) $all_servers $all_workstations) nodes=$(draw_proxies); log_fault $peers $nodes
  for node in $nodes; do drop_between $(get_ip $node) $peers; done; sleep_randomly 6; heal_network
}
cut_proxy_power() { local nodes=$(draw_proxies); [ -n "$nodes" ] || return; log_fault $nodes; cut_power $nodes; sleep_randomly 3; start_nodes $nodes; }
replace_proxy() { # The removed proxy keeps running until it notices.
  local node=$(draw_word $proxies); [ -n "$node" ] && is_healthy || return; log_fault $node
  run_cli proxy remove $node || run_cli proxy remove $node; sleep_randomly 3
  kill_processes $node; proxies=$(tr ' ' '\n' <<< $proxies | grep -vx $node); add_proxy
} >> "$record/faults.log" 2>&1
finalize_upgrade() { log_fault; run_cli upgrade finalize --timeout 60s >> "$record/faults.log" 2>&1 || echo "VIOLATION: upgrade finalize failed"; }
report_exited_nodes() {
  local name; for name in $catalogs $servers $proxies w2 w3 w4; do
    kill -0 ${process_ids[$name]} 2> /dev/null || { echo "VIOLATION O7: $name has exited"; tail -5 $name.log; [[ $name = w* ]] && start_client $name || start_nodes $name; }
  done
}
inject_faults() { local deadline=$((SECONDS + $1)); while ((SECONDS < deadline)); do sleep_randomly 3; $(draw_word "${faults[@]}"); report_exited_nodes; $after_fault; done; }
run_fault_schedule() { # With INIT_BINARY, the first half runs at that release's feature level.
  if [ -z "$INIT_BINARY" ]; then inject_faults $duration; else inject_faults $((duration / 2)); is_healthy 90s; finalize_upgrade; enable_level_3; inject_faults $((duration / 2)); fi
}

: "${RETENTION:=3}"
start_cluster() {
  local name
  block_size=$BLOCK_SIZE server_count=${server_count:-4} create_cluster --set epoch_interval=200ms --set lease_ttl=${LEASE_TTL:-6}s --set retention=${RETENTION}s \
    --set grace_period=${GRACE_PERIOD:-400ms} --set cycle_interval=1s --set repair_delay=${REPAIR_DELAY:-4s}
  add_host w3; add_host w4; create_node_disks $catalogs $servers; start_nodes $catalogs $servers
  [ -n "$INIT_BINARY" ] || enable_level_3; sleep 2; wait_until_healthy
  cp cluster/admin.toml w2.toml; for name in w3 w4; do run_cli user add $name --output $name.toml --dir cluster; run_cli grant $name write /; done > /dev/null
}
verify_data() {
  run_cli verify --data > verify.log 2>&1 || { sleep 10; run_cli verify --data > verify.log 2>&1; } || { echo "VIOLATION O7: verify --data failed"; head verify.log; }
}
wait_for_reclamation() {
  local deadline used
  for ((deadline = SECONDS + 60; SECONDS < deadline;)); do used=$(run_cli status --json | jq .used_bytes); [ "$used" != 0 ] || break; sleep 1; done
  [ "$used" = 0 ] || { echo "VIOLATION B5: used_bytes=$used 60 s after the deletion of all files"; run_cli gc status; run_cli status; run_cli lease ls; }
}
report_panics() { # A power cut fails the disk before it kills the process.
  grep -aE '^(panic|fatal error):' ./*.log | grep -v 'input/output error' | sed 's/^/VIOLATION O7: /'
}
