# quotas-2: A refused commit of SQLite's log corrupts the database

Status: fixed

A tester, a model, found it (M8, M10). In WAL mode with `synchronous=NORMAL`, another client filled the quota, so a commit of `db-wal` was refused.
After space was freed, a second process on that mount inserted into another table and ran a checkpoint. The first table, whose row had been synced and checkpointed before,
then gave "database disk image is malformed". With `synchronous=OFF` and a lowered quota, one process sufficed in one run. fd9302c passes the script.

**Cause.** From reading: `failInode` returns `db-wal` to its committed version, but `db-shm` stays valid, and `commitIndexedFiles` lets it commit. It lists frames
that the log lacks. The second process opens the shorter log and writes behind the gap, and its checkpoint copies the gap's zeros into the database.

**Test.** `refused_log_corrupts_database.sh` showed it in 2 of 2 runs, and its control passes. The tester attempted no fix.

**Fix,** by a developer, a model. While a connection has a failed file of the database open, `NAME-wal` cannot be opened, changed or removed on that mount. The files stay as after a
crash, and the first connection afterwards rebuilds `db-shm`. `testRefusedLog` and `testRefusedCheckpoint` failed without the fix, and pass with it, as does the script.
Cost: new connections fail until all earlier ones have closed.

A new tester, a model, ran about 40 random sequences of 45 steps (three SQLite processes, mostly in WAL mode, with kills and changes of the quota), and saw no corruption, SIGBUS or database that stayed blocked; 1 of 17 on ab063ef reported corruption.
