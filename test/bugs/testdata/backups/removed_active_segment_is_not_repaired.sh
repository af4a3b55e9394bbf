#!/bin/bash
# shellcheck disable=SC2154
# backups-8: another program removes a store's active segment. The next write notices that and closes the file, but neither
# copies nor reports its blocks. On three servers in turn, a file is lost under a healthy status.
# Control: `verify --data` reads the blocks after each removal, as a scrub would.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1 --block-servers 3
head -c 200000 /dev/urandom >content
cowstore put content /file >/dev/null || report_setup_error "put failed"
for index in 1 2 3; do
  rm "cluster/block-server-$index/data/segments/"* || report_setup_error "no segment"
  echo later | cowstore put - "/later$index" >/dev/null || report_setup_error "put failed"
  ! $is_control || wait_until 60 cowstore verify --data >/dev/null 2>&1
  sleep "${DELAY_SECONDS:-2}"
  cowstore status --wait --timeout 20s >/dev/null || report_pass "the status is not healthy"
done
cowstore get /file - 2>get.log | cmp -s content || report_bug "/file is lost under a healthy status: $(head -1 get.log)"
report_pass "/file is readable"
