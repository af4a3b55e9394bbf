#!/usr/bin/env bash
# names-5. `ls -l` of a nested directory makes tens of sequential catalog requests for each file.
# --control lists only the names.
# shellcheck source=../common.sh
source "$(dirname "$0")/../common.sh"
start_cluster
file_count=300
directory=shows/pilot/sequence/shot/render/v001
mkdir -p $directory
(cd $directory && seq $file_count | xargs touch)
cowstore put -r shows /shows >/dev/null || report_setup_error "put failed"
start_mount a
count_lookups() {
  cowstore dev ls --dir cluster --json | jq -r '.[] | "http://\(.metrics_address)/metrics"' | xargs curl -s |
    awk '/seconds_count\{method="(Lookup|ListDirectory)"/ { total += $2 } END { print total + 0 }'
}
option=-l
if $is_control; then option=-1; fi
initial_count=$(count_lookups)
TIMEFORMAT="ls took %R s"
time ls $option a/$directory >/dev/null || report_setup_error "ls failed"
request_count=$(($(count_lookups) - initial_count))
[ $request_count -le $((10 * file_count)) ] || report_bug "$request_count catalog requests for $file_count files"
report_pass "$request_count catalog requests for $file_count files"
