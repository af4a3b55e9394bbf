# Usage: fstab.sh EXECUTABLE CONFIG ROOT DIRECTORY. Runs in a mount namespace, and changes nothing outside DIRECTORY.
cd "$4" || exit
# mount(8) clears PATH for its helpers, and records options below /run.
mount --bind "$(mkdir bin && ln -s "$1" bin/cowstore && echo bin)" /usr/local/sbin
mount -t tmpfs tmpfs /run
mkdir studio
trap 'umount -l studio 2> /dev/null || true' EXIT
write_fstab() { echo "$1 $PWD/studio fuse.cowstore $2,log_file=$PWD/log,recovery_directory=$PWD 0 0" > fstab; }
require_failure() { if mount --fstab fstab "$PWD/studio" 2> error; then exit 1; fi; grep -F "$1" error; }

write_fstab "$2" "root=/absent"; require_failure /absent
write_fstab "$2" "noexec"; require_failure 'unknown mount option "noexec"'
write_fstab "$2" "defaults,allow_other,_netdev,nofail,x-systemd.after=network.target,root=$3,timeout=1m"
mount --fstab fstab --all
mount --fstab fstab --all
[ "$(grep -c " $PWD/studio " /proc/self/mounts)" = 1 ]
chmod 777 studio
(cd studio && setpriv --reuid=2001 --regid=2001 --clear-groups sh -c 'echo saved > file')
umount studio
until grep -q "^unmounted $PWD/studio: uploaded" log; do sleep 0.05; done
