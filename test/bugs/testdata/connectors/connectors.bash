# Sourced after common.sh.
# shellcheck disable=SC2154

# start_stable_cluster starts a cluster whose leases and versions outlast every case. It passes $@ to `dev up`.
start_stable_cluster() {
  start_cluster --set lease_ttl=5m --set retention=10m --set grace_period=10m --set cycle_interval=10m "$@"
}

# fill_cluster uploads random files until one of 4 KiB is refused for lack of space.
fill_cluster() {
  local size index=0
  for size in 1M 64K 4K; do
    while head -c $size /dev/urandom | cowstore put - "/fill/$index" >/dev/null 2>fill.log; do index=$((index + 1)); done
    grep -q 'cluster is full' fill.log || report_setup_error "$(cat fill.log)"
  done
}

# start_samba exports the mount $1 with the share of docs/guide/mount.md on a loopback port, with the configuration $1.conf.
# The share "local" has the same settings and the directory $1.local. The user is root, with the password "test".
start_samba() {
  local state=$work_directory/$1.samba configuration=$work_directory/$1.conf port name share
  mkdir "$state" "$1.local"
  port=$(python3 -c 'import socket; print(socket.create_server(("127.0.0.1", 0)).getsockname()[1])')
  share=$(sed -n '/^\[store\]/,/^`/ { /^`/d; p }' "$repository/docs/guide/mount.md")
  {
    printf '%s\n' '[global]' "smb ports = $port" 'interfaces = 127.0.0.1' 'bind interfaces only = yes' \
      'disable netbios = yes' 'multicast dns register = no' 'load printers = no' "log file = $state/log"
    for name in {private,ncalrpc}' dir' {lock,state,cache,pid}' directory'; do echo "$name = $state"; done
    echo "${share/\/srv\/store/$work_directory/$1}"
    sed "s|/srv/store|$work_directory/$1.local|; s/\[store\]/[local]/" <<<"$share"
  } > "$configuration"
  printf 'test\ntest\n' | pdbedit --configfile "$configuration" --create --password-from-stdin --user root >/dev/null ||
    report_setup_error "pdbedit failed; install samba, samba-vfs-modules, smbclient and python3-samba"
  setsid /usr/sbin/smbd --foreground --no-process-group --configfile "$configuration" </dev/null >/dev/null 2>&1 &
  add_cleanup "kill -KILL -- -$!"
  wait_until 30 run_smbclient "$1" store pwd >/dev/null 2>&1 || report_setup_error "smbd did not start"
}

# run_smbclient runs the commands $3 on the share $2 of the gateway $1.
run_smbclient() {
  local configuration=$work_directory/$1.conf
  smbclient "//127.0.0.1/$2" --configfile "$configuration" --port "$(sed -n 's/^smb ports = //p' "$configuration")" --user root%test -c "$3"
}

# run_as_user runs the bash script on stdin as user 65534, who has mounted the store on "store", as
# test/mount/testdata/unprivileged.sh does. The machine's /dev/fuse is unchanged.
run_as_user() {
  mkdir home && chmod 711 . && cat > user_script
  # shellcheck disable=SC2016
  unshare --mount bash -ec '
    mount -t tmpfs -o mode=1777 tmpfs home
    install -m 755 "$COWSTORE_BINARY" home/cowstore
    install -m 600 -o 65534 "$COWSTORE_CONFIG" home/user.toml
    cd home
    mknod -m 666 fuse c 10 229
    mount --bind fuse /dev/fuse
    export COWSTORE_CONFIG=$PWD/user.toml PATH=$PWD:/usr/bin:/bin HOME=$PWD
    exec setpriv --reuid=65534 --regid=65534 --clear-groups bash -c "$0"' '
    mkdir store recovery
    cowstore mount store --recovery-directory recovery > mount.log 2>&1 &
    mount_pid=$!
    trap "kill $mount_pid; wait $mount_pid" EXIT
    until mountpoint -q store; do kill -0 $mount_pid || exit 2; sleep 0.1; done
    source ../user_script'
}

# run_python_case runs the Python program on stdin, in which is_control is set, with the arguments $@. Its output, if
# there is any, describes the bug.
run_python_case() {
  local output
  output=$({ echo "is_control = ${is_control^}"; cat; } | PYTHONPATH=$PYTHONPATH:$script_directory /usr/bin/python3 - "$@") ||
    report_setup_error "the Python program failed"
  [ -z "$output" ] || report_bug "$output"
  report_pass "the promise held"
}
