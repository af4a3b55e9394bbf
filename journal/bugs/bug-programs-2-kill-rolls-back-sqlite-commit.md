# programs-2: A kill rolls back a committed SQLite transaction

Status: open

Found by a tester, a model, on 762d099. It shows on fd9302c too, and breaks L3: a local disk keeps the transaction.

With `journal_mode=TRUNCATE` and `synchronous=NORMAL`, SQLite commits by truncating the journal without `fsync`. It keeps the
journal open while it has a cursor, or with `locking_mode=EXCLUSIVE`. The downgrade of its lock commits only the database, so
other mounts see a hot journal, and their reads fail with "database is locked". A kill discards the truncation and leaves no
recovery name, and the next connection rolls the transaction back. With `synchronous=OFF` and `locking_mode=EXCLUSIVE`, a
kill reverts all of the connection's transactions, in each rollback mode.

The release or downgrade of an exclusive range now commits the holder's writes to `NAME-journal`, after the database.
`testKillAfterJournalTruncation` failed without that, and passes with it, as does the script in its earlier form.

`locking_mode=EXCLUSIVE` releases nothing. Exempting the journal from the rule for kills would pair it with an older database under
`synchronous=OFF`, and corrupt that. Instead, the call that ends a transaction commits as a release does: a truncation of the journal
to size 0, or the zeroing of its header, by a holder of SQLite's lock bytes. The rule for kills is unchanged, and an open
transaction stays unpublished. `testKillInExclusiveLockingMode` failed without that, and passes with it, as does the script with
`journal_mode=TRUNCATE`. Cost: up to two commits for each such transaction, also with `synchronous=OFF`.

What remains is `locking_mode=EXCLUSIVE` with `synchronous=OFF` and `journal_mode=MEMORY` or `OFF`, which the script now shows. No fix
is possible: a transaction is then only a series of writes to the database, and no call tells a complete one from a partial one.

A new tester, a model, killed SQLite writers 119 times with `locking_mode=EXCLUSIVE` and a journal file, and 254 times with the
normal locking mode, and saw no lost row or damage.

A developer, a model, confirmed with `strace` that no fix is possible, on SQLite 3.40. One transaction updated two tables; another made the same update of the first
and only read the second. Their calls on the database were equal, in arguments and data, until the latter had committed, when the former had one write left.
After a kill at that point the mount has seen the same requests, so it either keeps a complete transaction under a recovery name, or publishes half of one (M5).
