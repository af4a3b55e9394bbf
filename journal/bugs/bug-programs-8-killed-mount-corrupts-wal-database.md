# programs-8: Killing and restarting a mount corrupts an SQLite database in WAL mode

Status: fixed

Found by a tester, a model, on 762d099. It shows on fd9302c too, and breaks L3 and M27. It needs no special setting, and one
machine. Three writers under repeated kills and stops of their mount damaged 3 of 3 databases in WAL mode, two of them with
`synchronous=FULL`, and none of 3 with a rollback journal.

After a crash on a local disk, SQLite finds no lock on byte 128 of `NAME-shm`, and rebuilds that file. Here the killed mount's
shared lock remains for `lease_ttl`, so SQLite trusts the committed `NAME-shm`. That records a partial checkpoint, whose
unsynced pages the kill has removed from the database. The next checkpoint skips them and empties the log.

Ending the killed mount's lease before the database is opened avoids the loss, as did stopping the mount with SIGTERM in the
one run that tried it.

`killed_mount_corrupts_wal_database.sh` showed it.

Fix: a commit of `NAME-shm` first commits the writes to `NAME-wal` and `NAME`. Never publishing it would leave a draft for as long as the
file exists. `testCommitOfWriteAheadLogIndex` failed without the fix, and passes with it. The script passes. Cost: with `synchronous=NORMAL`,
each transaction now commits the log too.
