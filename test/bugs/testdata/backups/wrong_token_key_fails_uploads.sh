#!/bin/bash
# shellcheck disable=SC2154
# backups-2: one of four block servers has a mistyped digit in token_key. Uploads fail, and the status stays healthy.
# Control: the server restarts with an unchanged configuration.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1
stop_nodes block-server-4
$is_control || sed -i -E 's/^(token_key = ")0/\11/; t; s/^(token_key = ")./\10/' cluster/block-server-4/node.toml
start_nodes block-server-4
cowstore status --wait --timeout 20s >/dev/null || report_pass "the status is not healthy"
head -c 2000000 /dev/urandom >content
upload_count=0 failure_count=0 deadline=$((SECONDS + ${DURATION_SECONDS:-5}))
while [ $SECONDS -lt $deadline ]; do
  upload_count=$((upload_count + 1))
  cowstore put content "/file$upload_count" >/dev/null 2>put.log || ! grep -q 'no valid token' put.log || failure_count=$((failure_count + 1))
  [ "$(cowstore status --json | jq .healthy)" = true ] || report_pass "the status is not healthy"
  sleep 0.5
done
[ $failure_count = 0 ] || report_bug "$failure_count of $upload_count uploads failed under a healthy status"
report_pass "no upload failed"
