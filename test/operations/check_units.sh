#!/bin/bash
# Usage: check_units.sh COWSTORE_PROGRAM. Runs deploy/systemd's units under a private systemd, kills each process, and
# requires that it is restarted with its data. Requires root and a cgroup2 file system.
set -euo pipefail
if [ -z "${unit_cgroup:-}" ]; then
	unit_cgroup=$(findmnt -nfo TARGET -t cgroup2)$(sed -n 's/^0:://p' /proc/self/cgroup)/cowstore-units-$$
	export unit_cgroup
	mkdir "$unit_cgroup"
	trap 'find "$unit_cgroup" -depth -type d -delete' EXIT
	(
		echo $BASHPID >"$unit_cgroup/cgroup.procs"
		exec timeout -s KILL 300 unshare --cgroup --mount --net --pid --fork --kill-child --mount-proc "$0" "$@"
	)
	exit
fi

unit_directory=$(dirname "$(realpath "$0")")/../../deploy/systemd
exec 3<"$1"
ip link set lo up
mount -t cgroup2 none /sys/fs/cgroup
for directory in /run /dev/shm /var/lib /usr/local/bin; do mount -t tmpfs -o mode=755 none $directory; done
chmod 1777 /dev/shm
install /dev/fd/3 /usr/local/bin/cowstore
{ grep -v ^cowstore: /etc/passwd; echo cowstore:x:64999:65534::/var/lib/cowstore:/bin/false; } >/run/passwd
mount --bind /run/passwd /etc/passwd
export HOME=/run/home XDG_RUNTIME_DIR=/run/user SYSTEMD_UNIT_PATH=/run/units PATH=/usr/local/bin:$PATH
export COWSTORE_CONFIG=$HOME/.config/cowstore.toml
mkdir -p /run/systemd/system "$HOME"/{.config,cowstore} $XDG_RUNTIME_DIR $SYSTEMD_UNIT_PATH
cp "$unit_directory"/*.service $SYSTEMD_UNIT_PATH
for target in default basic; do echo '[Unit]' >$SYSTEMD_UNIT_PATH/$target.target; done
/lib/systemd/systemd --user &
until systemctl --user is-active --quiet default.target 2>/dev/null; do sleep 0.1; done

cd /var/lib
cowstore init --dir cowstore --catalog c1=127.0.0.1:7400 >/dev/null
for index in 1 2 3 4; do
	cowstore init block-server b$index --dir cowstore --address 127.0.0.$index:7410 --store "$PWD/cowstore/b$index/data" >/dev/null
done
cowstore init proxy p1 --dir cowstore --address 127.0.0.1:7420 >/dev/null
cp cowstore/admin.toml "$COWSTORE_CONFIG"
mkdir cowstore/backups
chown -R cowstore cowstore
node_units=(cowstore-catalog@c1 cowstore-block-server@b{1,2,3,4} cowstore-proxy@p1)
systemctl --user start "${node_units[@]}"
cowstore catalog backup-schedule --directory "$PWD/cowstore/backups" >/dev/null
cowstore status --wait --timeout 60s >/dev/null
systemctl --user start cowstore-mount
until mountpoint -q "$HOME/cowstore"; do sleep 0.1; done
head -c 1M /dev/urandom >expected
cp expected "$HOME/cowstore/file"

for unit in "${node_units[@]}" cowstore-mount; do
	systemctl --user kill --kill-whom main --signal KILL "$unit"
	until [ "$(systemctl --user show --value -p NRestarts "$unit")" = 1 ]; do sleep 0.1; done
	until [ -e "$HOME/cowstore/file" ]; do sleep 0.1; done
	cowstore status --wait --timeout 60s >/dev/null
	cmp expected "$HOME/cowstore/file"
	echo "$unit" >"$HOME/cowstore/last-unit"
	[ "$(cowstore get /last-unit -)" = "$unit" ]
	echo "$unit was restarted"
done

cowstore dev up --dir second-site --catalogs 1 --block-servers 3 --proxies 0 >/dev/null
install -D -o cowstore "$COWSTORE_CONFIG" cowstore/mirror/source.toml
install -o cowstore second-site/admin.toml cowstore/mirror/destination.toml
mirror_unit=cowstore-mirror@shows-comet
for name in first second; do
	cowstore put expected /shows/comet/$name >/dev/null
	systemctl --user start $mirror_unit
	until cowstore get /shows/comet/$name - --config second-site/admin.toml 2>/dev/null | cmp -s - expected; do sleep 0.1; done
	[ $name = second ] || systemctl --user kill --kill-whom main --signal KILL $mirror_unit
done
echo "$mirror_unit has resumed"

for unit in $mirror_unit cowstore-mount "${node_units[@]}"; do
	systemctl --user stop "$unit"
	[ "$(systemctl --user show --value -p Result "$unit")" = success ]
done
echo "every unit stopped without an error"
