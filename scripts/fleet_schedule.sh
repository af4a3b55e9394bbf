# shellcheck shell=bash disable=SC2154
# The step "schedule" of fleet.sh. Each host follows the plan's phases by its own clock, so nothing idles between them.
# These phases begin with a fault, which ends after half of the phase:
#
#   leader-killed    SIGKILL to the catalog leader
#   leader-paused    SIGSTOP to the catalog leader
#   proxies-killed   SIGKILL to every fourth proxy
#   no-proxies       SIGKILL to every proxy
#
# Whoever runs the fleet causes these faults from outside, a few seconds after the phase has begun. The first load host
# records when the affected host stops answering, and the report counts from then.
#
#   rack-cut         the rack of the first block server loses its network for 30 s
#   power-loss       every host but the load hosts loses power, and then runs "boot" and "schedule" with the same time

sleep_until() { sleep "$(awk "BEGIN { delay = $1 - $EPOCHREALTIME; print (delay > 0 ? delay : 0) }")"; }

run_schedule() {
  local start_time=$1 phase name seconds percent
  for phase in "${schedule[@]}"; do
    read -r name seconds percent <<<"$phase"
    sleep_until "$start_time"
    if [[ $role == *load ]]; then
      if ((host_index == 0)); then detect_fault "$name" $((start_time + seconds)) & fi
      if [[ $name/$host_index == direct-start/0 ]]; then
        record_check direct_setting cowstore config set "direct_transfer_size=$small_direct_transfer_size" &
      fi
      run_side_load "$name" "$start_time" "$seconds" &
      run_phase "$name" "$start_time" "$seconds" "$percent"
    elif ((EPOCHSECONDS < start_time + seconds / 2)); then
      profile_phase "$name" $((start_time + seconds - 12)) &
      run_fault "$name" $((start_time + seconds / 2))
    fi
    ((start_time += seconds))
  done
  # The samples must cover the last phase.
  sleep_until $((start_time + 1))
  [[ $role != *load ]] || wait
}

# run_fault PHASE_NAME END_TIME
run_fault() {
  local signal
  case $role/$1 in
    catalog/leader-killed) is_leader || return 0; signal=KILL ;;
    catalog/leader-paused) is_leader || return 0; signal=STOP ;;
    proxy/proxies-killed) ((host_index % 4 == 0)) || return 0; signal=KILL ;;
    proxy/no-proxies) signal=KILL ;;
    *) return 0 ;;
  esac
  signal_processes "$signal" node-0.lock
  record_result "$1_faults" 1
  sleep_until "$2"
  signal_processes CONT node-0.lock
  start_nodes
}

# detect_fault PHASE_NAME END_TIME
detect_fault() {
  local address probe_time
  case $1 in
    rack-cut) address=$(awk '$1 == "block-server" { print $2; exit }' "$fleet/inventory")/$((first_port + 1)) ;;
    power-loss) address=$(awk '$1 == "catalog" { print $2; exit }' "$fleet/inventory")/$first_port ;;
    *) return 0 ;;
  esac
  while probe_time=$EPOCHSECONDS && ((probe_time < $2)); do
    if ! timeout 2 bash -c ": </dev/tcp/$address" 2>/dev/null; then
      record_result "$1_faults" 1 && record_result "$1_time" "$probe_time" && return
    fi
    sleep 0.2
  done
}

# profile_phase PHASE_NAME START_TIME profiles every replica, and the first host of each other role.
profile_phase() {
  [[ " ${profiled_phases[*]} " == *" $1 "* && ($role == catalog || $host_index == 0) ]] || return 0
  sleep_until "$2"
  save_profile "$1" 10
}

is_leader() {
  [[ $(curl --silent --max-time 1 "http://$(format_local_address "$host" 100)/metrics" |
    grep '^cowstore_raft_leader ') == *' 1' ]]
}
