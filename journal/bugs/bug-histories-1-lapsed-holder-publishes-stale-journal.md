# histories-1: A lapsed holder's SQLite journal undoes other machines' transactions

Status: fixed

Found by a tester, a model, with `test/mounthistory` on 020742f. It breaks the promise of docs/locks.md that SQLite with a rollback
journal works across mounts. v0.2.0 (fd9302c) has it too.

A mount was paused for 15 s during a transaction, with `lease_ttl=6s`. Two other mounts committed 28 transactions meanwhile. The audit log shows
that the resumed mount then published `bank.db-journal`, and that the next holder wrote `bank.db` and removed that journal.
All 28 transactions were lost, and `pragma integrity_check` failed at the end of the run.

A lapsed lock fences only the database, as in [recorded-21](bug-recorded-21-limits-of-locks.md). SQLite syncs its journal under the exclusive lock, and that commit succeeds.
Its write to the database and its rollback then fail with `EIO`, so the journal stays. The next connection takes it for a hot journal and restores its outdated pages.

**Fix,** by the lead, a model. A commit of `NAME-journal` requires its writer's exclusive lock on `NAME`, and otherwise goes to a conflict name. That costs no request.
`testJournalAfterLapse` failed without it, and the script passes. A lapsed holder's removal of a journal is not fenced, which is recorded-21.

The tester's script uses `BEGIN EXCLUSIVE` and `lease end`. It showed the bug in three of three runs.
It passes if the holder rolls back first, and with `BEGIN IMMEDIATE`, where the lease ends before SQLite has the exclusive lock.

The tester then ran 36 variants on the fix, of three journal modes, two `synchronous` settings and six timings. All kept the transaction; without the fix, 3 of 12 lost it.
