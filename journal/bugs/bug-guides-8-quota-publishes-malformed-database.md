# guides-8: A quota publishes a malformed SQLite database

Status: fixed

Found by a tester, a model, who compared docs/mount.md with the promises. Promises: M8, M10. It is what remains of promises-1. fd9302c leaves the file unchanged.

- Trigger: a quota refuses a write of a transaction with `journal_mode=OFF`.
- Harm: SQLite reports the error, but the earlier writes become the current version, which is malformed. There is no local copy.
- Cause: since connectors-21, a quota fails only the one write to a database, so that SQLite can roll back. Without a journal it cannot.

`test/bugs/testdata/guides/quota_publishes_malformed_database.sh` showed it in 3 of 3 runs, and its control passes.

**Fix,** by a developer, a model. A quota fails only the one write if the database's `-journal` or `-wal` file is open, and otherwise the save. `testQuotaWithoutJournal` failed
without the fix, and passes with it, as does the script. Cost: `journal_mode=MEMORY` looks the same, so such a connection must be opened again after `EDQUOT`, as with v0.2.0.

Another tester, a model, exceeded a quota in six journal modes and both locking modes: all 12 databases were intact, against 9 on ab063ef.
