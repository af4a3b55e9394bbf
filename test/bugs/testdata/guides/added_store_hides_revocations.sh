#!/bin/bash
# Trigger: a user is revoked after a backup. The catalog is lost, and the block servers restart with an additional store.
# Expected (BR10): the user stays revoked after the restore, because every server runs and has the list on its first store.
# Observed: the user has access again. In the control, the servers restart without an additional store.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1
server_names=(block-server-{1..4})
cowstore user add mira --output mira.toml && cowstore grant mira read / && cowstore catalog backup backup &&
  cowstore user revoke mira || report_setup_error "cannot revoke the user"
sleep 4 # Each server saves the list within about a second.
stop_nodes catalog-1 "${server_names[@]}"
rm -r cluster/catalog-1/data
for name in "${server_names[@]}"; do
  $is_control || printf '\n[[stores]]\ndirectory = "%s"\ncapacity = "1GiB"\n' "$PWD/cluster/$name/disk2" >> "cluster/$name/node.toml"
done
start_nodes "${server_names[@]}"
wait_until 60 cowstore catalog restore backup --dir cluster || report_setup_error "the restore failed"
start_nodes catalog-1
cowstore status --wait --timeout 90s >/dev/null || report_setup_error "the cluster did not become healthy"
is_refused() { ! cowstore --config mira.toml ls / >/dev/null; }
wait_until 5 is_refused || report_bug "the revoked user has access again"
report_pass "the user stays revoked"
