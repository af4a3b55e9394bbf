# programs-3: While a killed mount restarts, saves go to the local disk

Status: open

Found by a tester, a model, on 762d099. It shows on fd9302c too, and breaks M13 and M3.

`reserveMountPoint` detaches the disconnected mount before the new one is attached. A job that retries after `ENOTCONN`
creates its file in the bare mount point, and its `fsync` succeeds. The command then exits with "it is not empty", so all
later saves go to the local disk too. From reading: a file that is created after that check is hidden by the mount.
Five workers that ran `cp`, `rsync` and `tar` met it at the first restart.

`test/bugs/testdata/programs/remount_exposes_local_directory.sh` showed it in 3 of 3 runs, and in 3 of 4 on fd9302c.

After it has removed a dead mount, the command no longer refuses a directory with entries, so later saves reach the store. It logs an
error with the names that it hides. `testRemountBesideLocalFile` failed without that, and passes with it.

What remains: a file that is created in that moment is only on the local disk. As far as we know, `fusermount3` cannot mount over a
disconnected mount, and needs write access to the directory. `MOVE_MOUNT_BENEATH` could serve root from Linux 6.5 on; we did not try it.
