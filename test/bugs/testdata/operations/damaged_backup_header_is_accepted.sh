#!/bin/bash
# shellcheck disable=SC2154
# operations-14: a backup with a flipped bit in its header is restored, and the wrong time is printed.
# Control: the backup is intact.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/deployment.bash"
deploy_cluster
cowstore catalog backup catalog.backup >/dev/null || report_setup_error "no backup"
stop_machines 1 2 3
# Byte 17 is the header's length. The header ends with the most significant byte of the time.
$is_control || python3 -c 'import pathlib; path = pathlib.Path("catalog.backup"); data = bytearray(path.read_bytes()); data[17 + data[17]] ^= 1; path.write_bytes(data)'
cowstore catalog restore catalog.backup --dir studio --json >result.json || report_pass "the backup is refused"
age=$(($(date +%s) - $(date +%s -d "$(jq -r .backup_time result.json)")))
[ "${age#-}" -lt 600 ] || report_bug "the damaged backup is accepted, with backup_time=$(jq -r .backup_time result.json)"
report_pass "the time is right"
