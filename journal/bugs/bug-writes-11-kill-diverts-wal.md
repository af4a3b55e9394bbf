# writes-11: After a kill, later commits to a write-ahead log are diverted

Status: fixed

The tester of the fixes, a model, killed a connection with unsynced frames in its log. The log's whole draft got a
recovery name, with the transactions that had been committed with `synchronous=NORMAL`. SQLite recovers its three files
together after any kill, so withholding one can only lose data. No call marks the log as a part of the database, so the
mount goes by the names: kills interrupt no write to `NAME`, `NAME-wal` or `NAME-shm` by a process with a range lock on
`NAME-shm`. This is the one exception to [the rule for kills](bug-mount-2-killed-script.md).

`testKillBeforeUnsyncedCommit` failed on the code without the fix, and passes with it. Its script passes. Cost: none.
