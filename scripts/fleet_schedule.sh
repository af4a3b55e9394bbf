# shellcheck shell=bash disable=SC2154
# The step "schedule" of fleet.sh. Each host follows the plan's phases by its own clock, so nothing idles between them.
# These phases begin with a fault, which ends after half of the phase:
#
#   leader-killed    SIGKILL to the catalog leader
#   leader-paused    SIGSTOP to the catalog leader
#   proxies-killed   SIGKILL to every fourth proxy
#   no-proxies       SIGKILL to every proxy

sleep_until() { sleep "$(awk "BEGIN { delay = $1 - $EPOCHREALTIME; print (delay > 0 ? delay : 0) }")"; }

run_schedule() {
  local start_time=$1 phase name seconds percent
  for phase in "${schedule[@]}"; do
    read -r name seconds percent <<<"$phase"
    sleep_until "$start_time"
    if [[ $role == *load ]]; then
      run_phase "$name" "$start_time" "$seconds" "$percent"
    else
      run_fault "$name" $((start_time + seconds / 2))
    fi
    ((start_time += seconds))
  done
  # The samples must cover the last phase.
  sleep_until $((start_time + 1))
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

is_leader() {
  [[ $(curl --silent --max-time 1 "http://$(format_local_address "$host" 100)/metrics" |
    grep '^cowstore_raft_leader ') == *' 1' ]]
}
