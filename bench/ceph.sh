#!/usr/bin/env bash
# Measures whole 4 MiB objects on a temporary loopback Ceph cluster of 6 OSDs with three copies. An RBD image is a set of
# such objects, so these rates bound RBD's put, get and publish from above. Requires Debian's ceph-mon, ceph-osd and
# ceph-common.
#
# Usage: ceph.sh SECONDS
set -euo pipefail
directory=$(mktemp -d)
trap 'kill -KILL $(jobs -p); wait 2>/dev/null; rm -rf "$directory"' EXIT
export CEPH_CONF=$directory/ceph.conf
cat >"$CEPH_CONF" <<END
[global]
fsid = $(cat /proc/sys/kernel/random/uuid)
mon host = v2:127.0.0.1:7360
public addr = 127.0.0.1
cluster addr = 127.0.0.1
auth cluster required = none
auth service required = none
auth client required = none
run dir = $directory
crash dir = $directory
log file = $directory/\$name.log
mon cluster log file = $directory/cluster.log
mon data = $directory/\$name
osd data = $directory/\$name
mon data avail crit = 0
osd crush chooseleaf type = 0
[mon]
public addr = v2:127.0.0.1:7360
END

{
  ceph-mon --mkfs -i a
  ceph-mon -f -i a &
  for index in 0 1 2 3 4 5; do
    uuid=$(cat /proc/sys/kernel/random/uuid)
    timeout 60 ceph osd new "$uuid" $index
    mkdir "$directory/osd.$index"
    (ceph-osd --mkfs -i $index --osd-uuid "$uuid" && exec ceph-osd -f -i $index) &
  done
  timeout 120 sh -c 'until ceph osd stat | grep -q "6 up"; do sleep 1; done'
  ceph osd pool create bench 128
  timeout 120 rados -p bench bench 2 write -t 32
} >"$directory/setup.log" 2>&1

measure() {
  timeout 600 rados -p bench bench "${@:2}" -t 64 |
    awk -v workload="$1" '/^Bandwidth \(MB/ { printf "ceph %s 4194304 {\"bytes_per_s\":%.0f}\n", workload, $3 * 1048576 }'
}
measure put "$1" write --no-cleanup
measure get "$1" rand
