#!/bin/bash
# Usage: run_faults.sh RECORD_DIRECTORY SECONDS [FAULT...]. Runs the load under random faults and writes its record.
# Requires root, and on PATH cowstore and this directory's program as cowstore-history. Then run `cowstore-history check RECORD_DIRECTORY`.
# shellcheck disable=SC2034,SC2046,SC2091,SC2154,SC2155,SC2207 # Drawn words become arguments and commands on purpose.
source "$(dirname "$(realpath "$0")")/faults.sh"
start_client() { sed -i "/^catalogs/c $(grep ^catalogs cluster/admin.toml)" $1.toml; COWSTORE_CONFIG=$PWD/$1.toml start_on "$1" "$1" cowstore-history library "$record"; }
# The newest scheduled backup must refer to no freed block, although the catalog's disks are lost under load.
restore_catalog() {
  local name backup; mkdir unchecked; cp "$record/settings.json" unchecked
  for name in w2 w3 w4; do record=unchecked start_client $name; done; sleep 5; sleep_randomly 3
  cut_power $catalogs; sleep 2; kill_processes w2 w3 w4; rm -rf cluster/c[0-9]*/data
  for name in $(seq -f c%g $last_catalog); do # A restore refuses the name of a removed replica.
    grep -qw $name <<< $catalogs || sed -i "/^\[\[members]]/{N;N;/name = .$name.\n/d}" cluster/authority.toml
  done
  backup=$(printf '%s\n' backups/*.backup | tail -1)
  run_cli catalog restore $backup --dir cluster > restore.log 2>&1 || { echo "VIOLATION: restore of $backup failed"; cat restore.log; }
  start_nodes $catalogs
  run_cli verify --data --timeout 60s > verify.log 2>&1 || { echo "VIOLATION: verify --data failed after the restore of $backup"; head verify.log; }
  run_cli gc resume > /dev/null
}

echo "{\"Retention\": $((RETENTION * 10 ** 9)), \"Quotas\": {\"/t\": $((170 * BLOCK_SIZE)), \"/t/d0\": $((40 * BLOCK_SIZE)), \"/t/d1/d0\": $((14 * BLOCK_SIZE))}}" > "$record/settings.json"
start_cluster
jq -r '.Quotas | to_entries[] | "\(.key) \(.value)"' "$record/settings.json" | while read -r path size; do run_cli quota set $path $size > /dev/null; done
run_on w1 cowstore-history setup "$record"
[ "${RESTORE:-0}" = 0 ] || { mkdir backups; run_cli catalog backup-schedule --directory "$PWD/backups" --keep 3 > /dev/null; }
[ "${MANY_LEASES:-0}" = 0 ] || { start_on w1 idle cowstore-history idle "$record"; until (($(run_cli lease ls | wc -l) > 520)); do sleep 1; done; }
[ "${BULK_WRITES:-0}" = 0 ] || start_on w1 bulk cowstore-history bulk "$record"
for client in w2 w3 w4; do start_client $client; done; start_on w1 cli cowstore-history cli "$record"
run_fault_schedule
for name in $catalogs $proxies; do run_on $name curl -s 127.0.0.1:9400/metrics > "$record/$name.metrics"; done
client_ids=$(for name in w2 w3 w4 cli idle bulk; do echo ${process_ids[$name]}; done); kill -CONT $client_ids; kill $client_ids
is_healthy 90s || echo "VIOLATION O7: not healthy 90 s after the last fault"; wait $client_ids
run_on w1 cowstore-history final "$record"
run_cli audit --after 0 --limit 10000000 --json > "$record/audit.json"; echo "record complete"
verify_data
[ "${RESTORE:-0}" = 0 ] || restore_catalog
run_cli gc status --json | jq -c .; run_cli mkdir /clones > /dev/null; run_cli rm -r /t /hot /locks /clones > /dev/null
wait_for_reclamation; report_panics
cp ./*.log "$record"; echo "run complete"
