#!/bin/bash
# shellcheck disable=SC2154
# backups-6: `catalogs` lists a block server's address before the current replica, and every command fails.
# Control: nothing listens at that address.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1
echo content | cowstore put - /file >/dev/null || report_setup_error "put failed"
address=$(cowstore dev ls --dir cluster --json | jq -er '.[] | select(.name == "block-server-4").address') || report_setup_error "no address"
! $is_control || stop_nodes block-server-4
sed "s/^catalogs = \[/&\"$address\", /" cluster/admin.toml >user.toml
for _ in 1 2 3 4 5; do
  cowstore get --config user.toml /file - >/dev/null 2>get.log || ! grep -q 'has no method' get.log || report_bug "$(head -1 get.log)"
done
report_pass "the client found the replica"
