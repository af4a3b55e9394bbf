# programs-5: A reader's interrupted `close` loses another process's later commit

Status: fixed

Found by a tester, a model, on 762d099. It shows on fd9302c too, and breaks L3 and M27. It needs no `--timeout`.

The block servers are paused for 5 s. A process that has only read an SQLite database in WAL mode closes `NAME-shm` behind
another's commit, and gets SIGTERM. `serveFile` sets the inode's `hasAbandonedRequest`. `modifyDraft` clears that at the next
save, but `writeBack` does not, so the next stores through any mapping go to a recovery name, however late they are. SQLite
ignores the error of its unlock and reports the commit. The next connection overwrites it. In a variant without an open
cursor, the survivor failed with "locking protocol" instead.

`interrupted_close_loses_later_commit.sh` showed it in 3 of 3 runs.

Fix: a writeback that begins a draft clears the flag, as any other edit does. The files of a database in WAL mode no longer get it
([programs-1](bug-programs-1-outage-corrupts-wal-database.md)).
`TestWritebackAfterAnotherHandlesTimeoutIsCommitted` failed without the fix, and passes with it. The script passes. Cost: none.
