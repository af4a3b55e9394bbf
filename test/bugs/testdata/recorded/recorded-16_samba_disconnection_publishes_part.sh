#!/bin/bash
# Trigger: a workstation disconnects from the Samba gateway during a save.
# Expected (B8): the file keeps a whole version. In the control the save finishes.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../connectors/connectors.bash"
start_stable_cluster
start_mount a
start_samba a
echo previous >a/scene && mkfifo input || report_setup_error "cannot create the file"
smbclient //127.0.0.1/store --configfile a.conf --port "$(sed -n 's/^smb ports = //p' a.conf)" --user root%test -c 'iosize 65536; put - scene' <input &
client_pid=$!
exec 3>input
head -c 40M /dev/urandom >&3
if $is_control; then head -c 8M /dev/urandom >&3; else kill -KILL $client_pid; fi
exec 3>&-
wait $client_pid
get_size() { cowstore stat /scene --json | jq .size; }
has_changed() { [ "$(get_size)" != 9 ]; }
wait_until 10 has_changed || report_pass "the file is unchanged"
[ "$(get_size)" = $((48 << 20)) ] || report_bug "$(get_size) bytes of a save of 48 MiB were published"
report_pass "the whole save was published"
