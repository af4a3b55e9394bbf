# Sourced after common.sh. It follows docs/operations/deployment.md, with a loopback address and a directory machines/INDEX for each machine.
# shellcheck disable=SC2154
subnet=127.$((RANDOM % 200 + 20)).$((RANDOM % 250))
export COWSTORE_CONFIG=$work_directory/studio/admin.toml
declare -A pid_by_index role_by_index name_by_index
timer_flags=(--set block_size=64KiB --set epoch_interval=200ms --set lease_ttl=10s --set retention=2s --set grace_period=1s --set cycle_interval=1s)

# deploy_node ROLE NAME INDEX moves studio/NAME to a machine, as step 4 of the guide does.
deploy_node() {
  role_by_index[$3]=$1 name_by_index[$3]=$2
  mkdir -p "machines/$3"
  tar -C studio -c "$2" | tar -C "machines/$3" -x && rm -r "studio/$2"
}

# start_machines INDEX... runs their nodes.
start_machines() {
  local index
  for index; do
    cowstore "${role_by_index[$index]}" run --config "machines/$index/${name_by_index[$index]}/node.toml" >>"machines/$index.log" 2>&1 &
    pid_by_index[$index]=$!
  done
}

# stop_machines INDEX... sends $stop_signal, by default SIGTERM, and waits.
stop_machines() {
  local index
  for index; do kill "-${stop_signal:-TERM}" "${pid_by_index[$index]}"; done 2>/dev/null
  for index; do wait "${pid_by_index[$index]}"; unset "pid_by_index[$index]"; done 2>/dev/null
}
kill_machines() { stop_signal=KILL stop_machines "${!pid_by_index[@]}"; }
remove_markers() { rm -rf "/dev/shm/cowstore-${cluster_id:?}"; }

# add_block_server NAME INDEX issues, deploys and starts a block server.
add_block_server() {
  cowstore init block-server "$1" --dir studio --address "$subnet.$2:7410" --metrics-address "$subnet.$2:9410" \
    --rack "rack$2" --store "$work_directory/machines/$2/disk=1GiB" >/dev/null && deploy_node block-server "$1" "$2" && start_machines "$2"
}

# deploy_cluster starts c1 to c3 on machines 1 to 3, and b1 to b4 on machines 11 to 14. Its arguments go to `init`.
deploy_cluster() {
  local index catalog_flags=()
  for index in 1 2 3; do catalog_flags+=(--catalog "c$index=$subnet.$index:27400"); done
  cluster_id=$(cowstore init --json --dir studio --metrics-address 127.0.0.1:0 "${catalog_flags[@]}" "${timer_flags[@]}" "$@" | jq -er .cluster_id) ||
    report_setup_error "init failed"
  add_cleanup "kill_machines; remove_markers"
  for index in 1 2 3; do deploy_node catalog "c$index" "$index" && start_machines "$index"; done
  for index in 1 2 3 4; do add_block_server "b$index" "1$index"; done
  wait_until 60 has_server_count 4 && cowstore status --wait --timeout 60s >/dev/null || report_setup_error "the cluster is not healthy"
}
has_server_count() { [ "$(cowstore server ls --json 2>/dev/null | jq length)" = "$1" ]; }
