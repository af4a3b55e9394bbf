# Usage: unprivileged.sh EXECUTABLE CONFIG ROOT, as root in a private mount namespace.
home=$(mktemp -d)
mount -t tmpfs tmpfs "$home"
trap 'cd /; umount -l "$home"; rmdir "$home"' EXIT
cd "$home" || exit
install -m 755 "$1" cowstore
install -m 600 -o 65534 "$2" user.toml
# A workstation's /dev/fuse has mode 666, which udev sets. Within this namespace, so does that of a machine without udev.
mknod -m 666 fuse c 10 229
mount --bind fuse /dev/fuse

setpriv --reuid=65534 --regid=65534 --clear-groups bash -eux -s "$3" <<'END'
export COWSTORE_CONFIG=user.toml
mkdir store recovery
./cowstore mount --root "$1" store --recovery-directory recovery &
mount_id=$!
trap 'kill $mount_id; wait $mount_id' EXIT
until test -e store/a; do kill -0 $!; sleep 0.1; done

{ /bin/echo 1; /bin/echo 2; } > store/a
test "$(./cowstore get "$1/a" -)" = $'1\n2'
sh -c 'printf partial; kill -KILL $$' > store/a || true
test "$(cat store/a)" = $'1\n2'

# The mount enforces the mode bits.
mkdir store/directory
echo 1 > store/directory/file
chmod 444 store/directory/file
chmod 555 store/directory
for command in 'echo 2 >' 'echo 2 >>' 'truncate -s 0' 'test -w' 'rm -f' 'mv -f store/a'; do
  if eval "$command store/directory/file"; then exit 1; fi
done
chmod 000 store/directory
if ls store/directory || cat store/directory/file || cd store/directory; then exit 1; fi

# The mount can read neither the descriptors nor the exit code of a non-dumpable process.
for end in 'os.kill(os.getpid(), 9)' 'os.close(descriptor)' 'os._exit(0)'; do
  python3 -c "import ctypes, os; ctypes.CDLL(None).prctl(4, 0, 0, 0, 0)
descriptor = os.open('store/${end%%(*}', os.O_WRONLY | os.O_CREAT); os.write(descriptor, b'data'); $end" || true
done
until ls store/os.kill.recovered-* && ./cowstore stat "$1/os.close" && ./cowstore stat "$1/os._exit"; do
  test $SECONDS -lt 60
  sleep 0.1
done
test ! -e store/os.kill

# tee reports the error of close, which shows that the commit is synchronous.
if { until test -e store/b; do sleep 0.1; done; ./cowstore clone "$1/a" "$1/b"; } | tee store/b; then exit 1; fi

# An unrelated non-dumpable process does not count as a holder.
mkfifo input
tee store/c < input &
writer=$!
exec 3> input
until test -e store/c; do sleep 0.1; done
./cowstore clone "$1/a" "$1/c"
coproc python3 -uc 'import ctypes; ctypes.CDLL(None).prctl(4, 0, 0, 0, 0); print(); input()' 3>&-
read -r <&"${COPROC[0]}"
echo data >&3
exec 3>&-
if wait $writer; then exit 1; fi
echo >&"${COPROC[1]}"

# apply.sh completes the save of a read-only file.
./cowstore mkdir "$1/limited"
./cowstore quota set "$1/limited" 3
if python3 -c 'import os; descriptor = os.open("store/limited/file", os.O_CREAT | os.O_WRONLY | os.O_SYNC, 0o444)
os.write(descriptor, b"one"); os.write(descriptor, b"two")'; then exit 1; fi
./cowstore quota set "$1/limited" none
sh recovery/*/apply.sh store/limited/file
test "$(stat -c %a store/limited/file) $(cat store/limited/file)" = '444 onetwo'
END
