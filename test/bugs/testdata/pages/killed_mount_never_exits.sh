#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns is_control and mount_pid.
# Trigger: a mount and its child are killed while programs unlock files that they have changed through mappings. The control uses write.
# Expected (M13, M15): calls give ENOTCONN. Observed: the mount never exits, and calls wait until `umount -f`.
source "$(dirname "$(realpath "$0")")/../common.sh"

cat > store.py <<'PYTHON'
import fcntl, mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, 1 << 20)
mapping = mmap.mmap(descriptor, 0)
while True:
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    if sys.argv[2] == "true":
        os.pwrite(descriptor, bytes(1 << 20), 0)
    else:
        mapping[:] = bytes(1 << 20)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    os.write(1, b"unlocked\n")
PYTHON
has_exited() { ! kill -0 "$1" 2>/dev/null; }

start_cluster --catalogs 1
for name in a b c; do
  start_mount "$name"
  add_cleanup "umount -f '$work_directory/$name'"
  for index in 1 2 3 4; do
    python3 store.py "$name/$name$index" "$is_control" > "$name$index.log" 2>/dev/null &
    add_cleanup "kill -KILL $!"
  done
  for index in 1 2 3 4; do wait_until 60 test -s "$name$index.log" || report_setup_error "writer $index did not unlock"; done
  pgrep --parent "$mount_pid" | xargs -r kill -KILL
  kill -KILL "$mount_pid"
  wait_until 10 has_exited "$mount_pid" 2>/dev/null ||
    report_bug "10 s after SIGKILL, the mount waits in: $(grep -h '[a-z]' /proc/"$mount_pid"/task/*/wchan | xargs)"
done
report_pass "the killed mounts have exited"
