# programs-1: An outage beyond `--timeout` removes committed rows from an SQLite database in WAL mode

Status: fixed

Found by a tester, a model, on 762d099. It breaks L3 and M27: all connections use one mount and `synchronous=FULL`, and the
rows were committed before the outage. Without `--timeout`, the outage would have to last 15 minutes.

A partial checkpoint writes the database without `fsync`, and records that in `NAME-shm`. That connection closes while the
block servers are paused, so its unlock times out, and `finishDraft` moves the pages to a recovery name. The next checkpoint
skips them and empties the log. `usesWriteAheadLog` exempts the three files from diversion only after a kill
([writes-11](bug-writes-11-kill-diverts-wal.md)), not after a timeout.

Three writers for 120 s, with `--timeout 2s` and pauses of up to 6 s, damaged 3 of 3 databases: half a transaction, lost
commits, or a failed `integrity_check`. There `NAME-shm` and `NAME-wal` were diverted too. With the default timeout, the same
pauses and 166 signals damaged none.

`outage_corrupts_wal_database.sh` showed it. That script passed once on fd9302c, where
the three writers damaged 3 of 3 databases too.

Fix: a timeout or an interruption no longer diverts a file that was last edited as a part of a database in WAL mode. The call fails,
the writes stay visible on the mount, and the commit is repeated in the background.
`TestOutageDivertsNoWriteToDatabaseInWALMode` failed without the fix, and passes with it. The script passes. Cost: the lock is released before that
commit, which is safe because WAL mode works on one machine at a time.
