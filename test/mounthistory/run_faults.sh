#!/bin/bash
# Usage: run_faults.sh RECORD_DIRECTORY SECONDS [FAULT...]. Runs load.py on three mounts under random faults, and then check.py.
# Requires root, an absolute RECORD_DIRECTORY that does not exist yet, and cowstore on PATH. Exits with 1 on a violation.
# shellcheck disable=SC2034,SC2046,SC2154,SC2155 # Drawn words become arguments and commands on purpose.
load_directory=$(dirname "$(realpath "$0")")
[[ $# -ge 2 && $1 = /* && ! -e $1 ]] || { sed -n '2,3s/^# //p' "$0" >&2; exit 2; }
source "$load_directory/../history/faults.sh"
[ $# -gt 2 ] || faults+=(cut_responses cut_responses pause_followers interrupt_workers kill_worker kill_worker move_directory)
: "${WORKLOADS:=flock range range mapped growth rewrite lockfile optimistic append append claim save queue sqlite change watch}"
workers=() worker_ids=() # MOUNT.WORKLOAD and the process ID of each worker

start_client() { # The new mount replaces a killed one.
  sed -i "/^catalogs/c $(grep ^catalogs cluster/admin.toml)" $1.toml
  COWSTORE_CONFIG=$PWD/$1.toml start_on $1 $1 cowstore mount $PWD/$1 --recovery-directory $PWD/recovery-$1 --timeout $(draw_word ${MOUNT_TIMEOUTS:-1s 3s 60s})
}
start_worker() { local worker=${workers[$1]}; python3 -B "$load_directory/load.py" ${worker#*.} $PWD/${worker%.*} "$record" >> workers.log 2>&1 & worker_ids[$1]=$!; }
restart_exited_workers() { # A page fault on a killed or isolated mount raises SIGBUS.
  local index; for index in "${!workers[@]}"; do kill -0 ${worker_ids[$index]} 2> /dev/null || start_worker $index; done
}
after_fault=restart_exited_workers

cut_responses() {
  local client=$(draw_word w2 w3 w4); log_fault $client
  drop_packets ip saddr $(draw_word $all_catalogs $all_catalogs $all_servers ${proxies:+$all_proxies $all_proxies}) ip daddr $(get_ip $client); sleep_randomly 9; heal_network
}
pause_followers() {
  local leader=$(find_leader) node pids=(); for node in $catalogs; do [ $node = $leader ] || pids+=("${process_ids[$node]}"); done
  log_fault $leader; kill -STOP "${pids[@]}"; sleep_randomly 5; kill -CONT "${pids[@]}"
}
interrupt_workers() { pause_followers & local pid=$!; sleep 2.5; log_fault; kill -HUP "${worker_ids[@]}"; wait $pid; }
kill_worker() {
  local index=$((RANDOM % ${#workers[@]})); log_fault ${workers[$index]} ${worker_ids[$index]}
  disown ${worker_ids[$index]}; kill -9 ${worker_ids[$index]}; start_worker $index
}
move_directory() { log_fault; run_cli mv $(run_cli ls /work --json --timeout 2s | jq -r '.[0].path') /work/d$RANDOM --timeout 2s; } > /dev/null 2>&1

create_initial_files() {
  local name; mkdir -p initial/work/d/{claims,scratch,queue,saves} initial/database; touch initial/work/d/log{0,1}
  for name in initial/work/d/cached/{0..39}; do mkdir -p $name/{sub,markers}; touch $name/file; done
  for name in flock0 flock1 range optimistic; do printf '%6000s' '' > initial/work/d/$name; done
  sqlite3 initial/database/bank.db "create table head(id); insert into head values('');
    create table transfers(id primary key, previous); create table accounts(id integer primary key, balance, padding);
    insert into accounts select value, 0, randomblob(1500) from generate_series(0, 39);"
  for name in work database; do run_cli put -r initial/$name /$name > /dev/null; done
}
stop_workers() {
  local index deadline=$((SECONDS + 90)); kill "${worker_ids[@]}" 2> /dev/null
  while ((SECONDS < deadline)); do jobs > /dev/null; kill -0 "${worker_ids[@]}" 2> /dev/null || return 0; sleep 1; done
  for index in "${!workers[@]}"; do
    ! kill -0 ${worker_ids[$index]} 2> /dev/null || echo "VIOLATION M15: ${workers[$index]} hangs in $(cat /proc/${worker_ids[$index]}/wchan)"
  done
  kill -QUIT ${process_ids[w2]} ${process_ids[w3]} ${process_ids[w4]} # The mounts log their goroutines.
}
record_run() {
  local client workload index; start_cluster; create_initial_files
  for client in w2 w3 w4; do
    mkdir $client recovery-$client; start_client $client
    for workload in $WORKLOADS; do workers+=("$client.$workload"); done
  done
  for index in "${!workers[@]}"; do start_worker $index; done; sleep 5
  run_fault_schedule; log_fault end; sleep 16 # pause_client and isolate_client end in the background.
  is_healthy 90s || echo "VIOLATION O7: not healthy 90 s after the last fault"
  stop_workers; sleep 4; [ ! -s workers.log ] || { echo "VIOLATION: a worker raised an exception"; head -20 workers.log; }
  run_cli get -r / "$record/final" > /dev/null; run_cli audit --after 0 --limit 10000000 --json > "$record/audit.json"
  verify_data; run_cli rm -r /work /database > /dev/null; wait_for_reclamation; report_panics
  cp ./*.log "$record"; kill_processes w2 w3 w4; umount -l w2 w3 w4
}

record_run > "$record/run.out" 2>&1; cat "$record/run.out"
python3 -B "$load_directory/check.py" "$record" && ! grep -q VIOLATION "$record/run.out"
