# programs-3: While a killed mount restarts, saves go to the local disk

Status: open

Found by a tester, a model, on 762d099. It shows on fd9302c too, and breaks M13 and M3.

`reserveMountPoint` detaches the disconnected mount before the new one is attached. A job that retries after `ENOTCONN`
creates its file in the bare mount point, and its `fsync` succeeds. The command then exits with "it is not empty", so all
later saves go to the local disk too. From reading: a file that is created after that check is hidden by the mount.
Five workers that ran `cp`, `rsync` and `tar` met it at the first restart.

`remount_exposes_local_directory.sh` showed it in 3 of 3 runs, and in 3 of 4 on fd9302c.

After it has removed a dead mount, the command no longer refuses a directory with entries, so later saves reach the store. It logs an
error with the names that it hides. `testRemountBesideLocalFile` failed without that, and passes with it.

For root, from Linux 6.5 on, the new mount is now attached beneath the dead one (`MOVE_MOUNT_BENEATH`), so no call reaches the local directory.
`testRemountDuringRetries` failed without that, and passes with it, as does the first script.

What remains: for any other user, a file that is created in that moment is only on the local disk. We tried two ways to close the interval with
`fusermount3` 3.14, which is that user's only way to mount. Mounting over the dead mount fails with "failed to access mountpoint".
Mounting on a directory that is read-only meanwhile fails with "user has no write access to mountpoint".
`programs-3_unprivileged_remount_exposes_directory.sh` showed it in 3 of 4 runs.

A new tester, a model, killed a mount 8 times beside a job that retried its save, and started three mounts at once as root: one
remained each time, and the local directory stayed empty.

A second reader, a model, started four mounts at once on a killed one as root, ten times, and each time exactly one served the directory.

A developer, a model, tried two more ways as a user without root. A mode without search permission stops creations, but `fusermount3` then fails with "failed to
chdir to mountpoint": it mounted only with both permissions that a creation needs. A directory delegation (`F_SETDELEG`, from Linux 6.19) would delay creations while
the directory is writable, but our Linux 7.3 machine refused it with `EINVAL`, on ext4 and on tmpfs. The systemd unit had a much longer interval, which is fixed:
[mount-60](bug-mount-60-unit-exposes-local-directory.md).
