# shellcheck shell=bash disable=SC2154
# The steps of fleet.sh on the load hosts, in the order of a run. They run in the host's log directory.
#
#   wait                        waits until every node is up and the cluster is healthy
#   throughput                  runs `mix` in a closed loop
#   prepare                     fills the cluster, and starts the load processes at a rate of 0 and the recorders
#   phase NAME SECONDS PERCENT  offers that percentage of the target rate, which then stays in force. The step
#                               "schedule" runs the plan's phases
#   delete                      deletes one fill file of each host
#   finish                      ends the load, and checks the recorded histories
#   verify                      compares the fill files, and has the block servers verify every version
#   check                       also runs a full pass once all garbage should have been freed
#   farm                        makes new clients on every host read one new file of 4 MiB blocks
#
# "phases" gets lines of "NAME WORKLOAD START END RATE", and "results" lines of "UNIX_TIME NAME VALUE".

workload=studio
if [[ $role == catalog-load ]]; then
  workload=catalog publish_rate=$catalog_publish_rate clients_per_process=$catalog_clients_per_process
fi

run_load_step() {
  [[ $role == load || $1 =~ ^(wait|prepare|phase|finish)$ ]] || return 0
  case $1 in
    wait) wait_until is_cluster_ready ;;
    throughput) measure_throughput ;;
    prepare) prepare_load ;;
    phase) run_phase "$2" $((EPOCHSECONDS + 1)) "$3" "$4" ;;
    delete) cowstore rm "/fill-$host/deleted" >/dev/null ;;
    finish) finish_load ;;
    verify) verify_cluster ;;
    check) check_cluster ;;
    farm) run_farm ;;
    *) echo "unknown step=$1" >&2 && exit 2 ;;
  esac
}

wait_until() {
  local deadline=$((SECONDS + ${WAIT_SECONDS:-300}))
  until "$@"; do
    ((SECONDS < deadline)) || { echo "timeout while waiting for: $*" >&2 && exit 1; }
    sleep 1
  done
}

is_cluster_ready() {
  cowstore status --json >status.json 2>>steps.log &&
    jq -e --argjson count "$(awk '{ count += $1 ~ /^(catalog|proxy)$/ ? 1 : $4 } END { print count }' "$fleet/inventory")" \
      '.healthy and .under_replicated_blocks == 0 and ([.nodes[] | select(.up and .current)] | length) == $count' \
      status.json >/dev/null
}

record_result() { echo "$EPOCHSECONDS $1 $2" >>results; }

# record_check NAME COMMAND... records whether the command failed.
record_check() {
  local has_failed=0
  "${@:2}" >>"$1.out" 2>>"$1.log" || { has_failed=1 && echo "check=$1 failed: $(tail -n 3 "$1.log")" >&2; }
  record_result "$1_failures" "$has_failed"
}

# start_benchmarks WORKLOAD FLAG... starts several processes, because each has its own limit on file descriptors.
start_benchmarks() {
  local index
  for index in $(seq "$process_count"); do
    GOMAXPROCS=$threads_per_process start_process "$1-$index" exec cowstore bench --json --seed "$SRANDOM" \
      --latency-log "$1-$index.csv" --clients "$clients_per_process" "$@"
  done
}

wait_for_benchmarks() {
  local lock
  for lock in "$1"-*.lock; do flock "$lock" true; done
  record_check "$1_answers" jq -se "length == $process_count and all(.mismatch_count == 0)" "$1"-*.out
}

# agree_on_start NAME DELAY_SECONDS sets start_time to the same value on all hosts, through a file in the cluster.
agree_on_start() {
  ((host_index > 0)) || cowstore put - "/start-times/$1" <<<$((EPOCHSECONDS + $2)) >/dev/null
  wait_until cowstore stat "/start-times/$1" &>>steps.log
  start_time=$(cowstore get "/start-times/$1" -)
}

format_time() { date --iso-8601=seconds --date "@$1"; }

measure_throughput() {
  local warm_up_s=$((throughput_duration_s / 3))
  agree_on_start throughput 8
  start_benchmarks mix --start-at "$(format_time "$start_time")" --duration "$((warm_up_s + throughput_duration_s))s" \
    --concurrency "$throughput_concurrency_per_process" --clients 1 --files 2 --file-size 24MiB
  wait_for_benchmarks mix
  echo "throughput mix $((start_time + warm_up_s)) $((start_time + warm_up_s + throughput_duration_s)) 0" >>phases
}

generate_fill() {
  head -c "$(numfmt --from=iec-i "${fill_file_size%B}")" /dev/zero |
    openssl enc -aes-128-ctr -nosalt -pbkdf2 -k "$host/$1"
}

set_rate() { echo "$1" >rate.new && mv rate.new rate; }

has_load_started() {
  grep -q 'load started' "$1.log" && return
  ! flock -n "$1.lock" true || { echo "$1 has exited: $(tail -n 3 "$1.log")" >&2 && exit 1; }
  return 1
}

# create_users gives the host's load its own users, who are no administrators.
create_users() {
  local index path
  mkdir -p "$data_directory/$host-users"
  for index in $(seq "$user_count"); do
    path=$data_directory/$host-users/$index.toml
    [[ -e $path ]] || cowstore user add "$host-user-$index" --output "$path"
    cowstore grant "$host-user-$index" write "/jobs-$host"
    cowstore grant "$host-user-$index" write /side
  done >>steps.log
}

# prepare_load can be repeated. It then starts only the processes that have exited.
prepare_load() {
  local name lock
  set_rate 0
  create_users
  start_benchmarks "$workload" --rate "$((publish_rate * max_rate_percent / 100 / process_count + 1))" \
    --rate-file rate --duration 1h --keep-files --files 1000 --file-size "$studio_file_size" --breakdown \
    --cold-start --users "$data_directory/$host-users" --parent "/jobs-$host"
  if [[ $role == load ]]; then
    for name in kept deleted; do
      cowstore stat "/fill-$host/$name" &>/dev/null ||
        generate_fill "$name" | cowstore put - "/fill-$host/$name" >/dev/null
    done
  fi
  for lock in "$workload"-*.lock; do wait_until has_load_started "${lock%.lock}"; done
  if ((host_index < recorder_count)); then
    start_process recorder exec faults record history.record --duration 1h --rate 10 --seed "$SRANDOM" \
      --space-deadline "${garbage_deadline_s}s"
  fi
}

# run_phase NAME START_TIME SECONDS PERCENT
run_phase() {
  local rate
  rate=$(awk "BEGIN { print $publish_rate * $4 / 100 }")
  set_rate "$(awk "BEGIN { print $rate / $process_count }")"
  sleep_until $(($2 + $3))
  echo "$1 $workload $2 $(($2 + $3)) $rate" >>phases
}

finish_load() {
  rm -f rate
  if [[ -e recorder.lock ]]; then
    signal_processes TERM recorder.lock
    record_check history flock recorder.lock faults check --require-races= history.record
  fi
  # A process that still waits for an operation then counts as a failure, and reports what it has checked.
  local lock deadline=$((SECONDS + 40))
  for lock in "$workload"-*.lock; do
    record_check exit flock --timeout $((deadline > SECONDS ? deadline - SECONDS : 0)) "$lock" true
  done
  signal_processes INT "$workload"-*.lock
  wait_for_benchmarks "$workload"
}

verify_cluster() {
  record_check fill cmp <(generate_fill kept) <(cowstore get "/fill-$host/kept" -)
  ((host_index > 0)) || record_check verify run_verification
}

run_verification() (
  cowstore verify --start
  WAIT_SECONDS=$verification_timeout_s wait_until has_verification_ended
  jq -e '.state == "finished" and .damaged_versions == 0 and .degraded_blocks == 0' verification.json
)

has_verification_ended() {
  cowstore verify --status --json >verification.json && jq -ce '., .state != "running"' verification.json
}

check_cluster() {
  local path
  if ((host_index == 0)); then check_garbage & fi
  verify_cluster &
  # Top-level directories share no block, so the hosts divide them.
  for path in $(cowstore ls / --json | jq -r '.[].path' | awk "NR % $host_count == $host_index"); do
    record_result distinct_bytes "$(cowstore du --distinct --json "$path" | jq -s '.[0].distinct_bytes // 0')" &
  done
  wait
}

# check_garbage looks for revived blocks, which an incremental cycle leaves and a full pass would free.
check_garbage() {
  sleep "$purge_delay_s"
  cowstore gc run --wait >>steps.log
  record_check revived_blocks jq -se '.[0] | debug | .freeable_blocks == 0 and .omitted_replicas == 0' \
    <(cowstore gc run --full --dry-run --json)
  cowstore gc run --full --wait >>steps.log
  record_check full_pass jq -se '.[0] | debug | .skipped_families == 0 and .failures == []' <(cowstore gc status --json)
  record_check health is_cluster_ready
  sleep $((sample_interval_s + 1))
  record_result settled_time "$EPOCHSECONDS"
  # A sample of this second must not include the next step's writes.
  sleep 2
}

run_farm() {
  local flags=(--shared-file /farm/file --file-size "$farm_file_size")
  if ((host_index == 0)); then
    cowstore config set block_size=4MiB >>steps.log
    cowstore bench farm --clients 1 "${flags[@]}" &>>steps.log
  fi
  agree_on_start farm 4
  start_benchmarks farm --start-at "$(format_time "$start_time")" --clients "$farm_clients_per_process" \
    "${flags[@]}"
  wait_for_benchmarks farm
  echo "farm farm $((start_time - 1)) $((EPOCHSECONDS + 1)) 0" >>phases
}
