# pages-3: A killed mount loses a synced commit of an SQLite database in WAL mode

Status: fixed

Found by a tester, a model, on aba811d. It shows on 762d099 and fd9302c too, and breaks L3 and M27. It remains of
[programs-8](bug-programs-8-killed-mount-corrupts-wal-database.md). Three writers with `synchronous=FULL`, whose mount was killed
or stopped repeatedly, lost 1 of 255 acknowledged rows.

SQLite syncs `NAME-wal`, records the transaction in `NAME-shm`, and unlocks. If the mount dies before that unlock has committed
`NAME-shm`, `COMMIT` succeeds, because SQLite ignores the unlock's error. The dead mount's shared lock on byte 128 remains for
`lease_ttl`. A connection that opens the database meanwhile therefore trusts the outdated `NAME-shm`, and overwrites the transaction.

Ending the killed mount's lease before the database is opened avoids the loss.

`killed_mount_loses_synced_wal_commit.sh` showed it in 3 of 3 runs on each of the three commits. Its control passed in 3 of 3.

Fix: `F_GETLK` reports another mount's lock on that byte as exclusive. SQLite then retries until the lock has ended, and rebuilds `NAME-shm`.
We rejected ending the dead mount's lease at its restart: that protects no other machine, and frees the locks of jobs that still run.

`TestConnectionLockOfAnotherMountIsExclusive` failed without the fix, and passes with it. The script passes.

Cost: while another mount, live or dead, has a connection to a database in WAL mode, SQLite fails after 10 s with "locking protocol".
After a kill, that lasts for six epochs, or for `lease_ttl` if the mount had an exclusive lock.

A new tester, a model, saw a second live mount get "locking protocol" beside three readers, and a lost commit beside four
(holders-2).

A second reader, a model, read the fix without running it, and missed the merged range that a tester found as [holders-2](bug-holders-2-wal-readers-hide-connection-lock.md).
