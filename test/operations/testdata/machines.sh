#!/usr/bin/env bash
# Usage: unshare --net --mount --pid --fork --kill-child --mount-proc machines.sh DIRECTORY SCRIPT ADDRESS...
#
# Creates an empty machine for each address, and runs SCRIPT on one more, in DIRECTORY. A machine is a network namespace on
# a private bridge, and a mount namespace with its own copy of every directory that a deployment writes. The namespaces of
# the caller end all of it. There is no SSH server and no systemd: commands/ has substitutes for their clients.
set -euo pipefail
[ $$ = 1 ] || { echo "$0 must be the first process of a PID namespace" >&2; exit 1; }
directory=$1 script=$2 admin_address=10.0.255.1
shift 2

mount -t tmpfs -o mode=755 tmpfs /run
mkdir /run/machines /run/work
# The machines hide /home and /root, where DIRECTORY may be.
mount --bind "$directory" /run/work
cp -r "$(dirname "$0")/commands" /run/commands
chmod -R a+rx /run/commands
ip link add name switch up type bridge

# Runs in the machine's namespaces.
configure_machine() {
  local address=$1 storage=$2 path
  ip link set lo up
  ip address add "$address/16" dev eth0
  ip link set eth0 up
  mkdir -p "/run/machines/$address/"{upper,work}
  mount -t overlay -o "lowerdir=/etc,upperdir=/run/machines/$address/upper,workdir=/run/machines/$address/work" overlay /etc
  mount -t tmpfs tmpfs /dev/shm
  mknod -m 666 "/run/machines/$address/fuse" c 10 229
  mount --bind "/run/machines/$address/fuse" /dev/fuse
  for path in /usr/local /var/lib /var/log /srv /mnt /home /root; do
    mkdir -p "$storage$path"
    mount --bind "$storage$path" "$path"
  done
  id alice &> /dev/null || useradd --no-log-init alice
  install -d -o alice ~alice
}
export -f configure_machine

for address in "$admin_address" "$@"; do
  install -d -m 1777 "/run/machines/$address/units"
  read -r pid < <(unshare --net --mount sh -c 'echo $$; exec sleep infinity')
  echo "$pid" > "/run/machines/$address/pid"
  ip link add name "port$pid" up master switch type veth peer name eth0 netns "$pid"
  nsenter --target "$pid" --net --mount bash -euc 'configure_machine "$@"' - "$address" "/run/work/machines/$address"
done

trap '[ $? = 0 ] || tail -n 10 /run/machines/*/units/*.log' EXIT
/run/commands/ssh -n "root@$admin_address" "cd /run/work && bash -eux -o pipefail ${script@Q}"
