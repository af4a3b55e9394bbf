# pages-2: A killed mount never exits, and its programs cannot be killed

Status: open

Found by a tester, a model, on aba811d. It shows on 762d099 and fd9302c too, and breaks M13 and M15. It first stopped four runs
that killed a mount under SQLite writers in WAL mode.

An unlock calls `dropPages`, whose `InodeNotify` waits in `fuse_launder_folio` for the writeback of a mapping's dirty pages. That
wait ignores SIGKILL, which has ended the threads that would serve the writeback. The process therefore keeps `/dev/fuse` open,
and the kernel does not abort the connection. Calls wait instead of failing with `ENOTCONN`, and a killed program stays in state D.

`umount -f` as root, or a write to the connection's `abort` file in `fusectl`, ends it. `fusermount3 -uz` does not.

`killed_mount_never_exits.sh` showed it in 3 of 3 runs on each of the three commits, on Linux 7.3. Its control passed in 3 of 3.

Any invalidation can wait in this way, for a READ too, and no thread of the process outlives SIGKILL. The mount therefore starts
a shell that holds the connection's `abort` file, and writes to it on its parent-death signal. A pipe would not do, because the
waiting thread keeps all descriptors open. `TestMountKilledDuringWritebackDisconnects` hung without that, and passes with it, as
does the script in its earlier form. Cost: one idle process for each mount.

What remains: a SIGKILL that reaches the child first, as that of a whole control group can, and a user other than root on a
machine that has not mounted `fusectl`, which the mount logs at its start. The script now kills the child too.

A new tester, a model, killed mounts under the locks and mappings of `test/mounthistory` in three runs, and saw no hang.
