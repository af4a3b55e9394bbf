#!/bin/bash
# Trigger: a restore onto new machines; then the old replicas' disks return, and their processes restart without a reboot.
# Expected: the earlier catalog cannot serve again (BR12), so no commit that is acknowledged after the restore is lost (B1, B2).
# Observed: it elects a leader, which acknowledges the commits of clients with the old addresses once no witness has answered for 20 s.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../recovery/catalog_functions.sh"
build_client ../recovery/mkdir_clients.go mkdir_clients
start_cluster --set lease_ttl=15m
coproc CLIENTS { exec mkdir_clients >clients.out 2>clients.log; }
add_cleanup "kill -KILL $CLIENTS_PID"; disown
wait_until 60 grep -qs ready clients.out || report_setup_error "the clients did not start"
cowstore catalog backup catalog.backup >/dev/null || report_setup_error "catalog backup failed"
stop_nodes "${catalog_names[@]}"
# The restore deletes the markers of its own machine, which is not one of the old replicas' in a deployment.
old_markers=$(get_marker_directory).old
add_cleanup "rm -rf '$old_markers'"
mv "$(get_marker_directory)" "$old_markers"
mkdir studio && cp cluster/authority.toml cluster/admin.toml studio/
for address in $(sed -n 's/^address = "\(.*\)"/\1/p' studio/authority.toml); do sed -i "s/\"$address\"/\"$(get_free_address)\"/" studio/*.toml; done
cowstore catalog restore catalog.backup --dir studio >/dev/null || report_setup_error "catalog restore failed"
# In the control, the old machines have rebooted.
$is_control || { rm -rf "$(get_marker_directory)" && mv "$old_markers" "$(get_marker_directory)"; }
for name in "${catalog_names[@]}"; do
  sed -i "s|^marker_directory = .*|marker_directory = \"$(get_marker_directory)/new\"|" "studio/$name/node.toml"
  cowstore catalog run --config "studio/$name/node.toml" 2>>"$name.log" &
  add_cleanup "kill -KILL $!"; disown
done
stop_nodes block-server-{1,2,3,4}
sed -i "s/^catalogs = .*/$(grep '^catalogs = ' studio/admin.toml)/" cluster/block-server-*/node.toml
start_nodes block-server-{1,2,3,4}
wait_until 90 sh -c 'echo data | cowstore --config studio/admin.toml put - /file --timeout 5s >/dev/null 2>&1' || report_setup_error "the restored catalog does not serve"

# The clients have kept running, as step 1 of the guide allows.
echo start >&"${CLIENTS[1]}"
# The pause outlasts the 20 s for which a restarted replica waits for its witnesses.
server_process_ids=$(for index in 1 2 3 4; do get_pid "block-server-$index"; done)
add_cleanup "kill -CONT $(echo $server_process_ids)"
kill -STOP $server_process_ids
start_nodes "${catalog_names[@]}"
wait_until 40 grep -q '^/' clients.out
kill -CONT $server_process_ids
sleep 10
grep '^/' clients.out >acknowledged
cowstore --config studio/admin.toml ls / --json --timeout 60s | jq -r '.[].path' >restored
grep -qx /file restored || report_setup_error "cannot list the restored catalog"
lost_count=$(grep -cvxFf restored acknowledged)
is_serving && report_bug "the earlier catalog serves"
[ "$lost_count" = 0 ] || report_bug "$lost_count commits were acknowledged after the restore, and no serving catalog has their directories"
report_pass "the earlier catalog acknowledged nothing"
