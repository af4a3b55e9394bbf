# programs-2: A kill rolls back a committed SQLite transaction

Status: open

Found by a tester, a model, on 762d099. It shows on fd9302c too, and breaks L3: a local disk keeps the transaction.

With `journal_mode=TRUNCATE` and `synchronous=NORMAL`, SQLite commits by truncating the journal without `fsync`. It keeps the
journal open while it has a cursor, or with `locking_mode=EXCLUSIVE`. The downgrade of its lock commits only the database, so
other mounts see a hot journal, and their reads fail with "database is locked". A kill discards the truncation and leaves no
recovery name, and the next connection rolls the transaction back. With `synchronous=OFF` and `locking_mode=EXCLUSIVE`, a
kill reverts all of the connection's transactions, in each rollback mode.

The script showed the first case, and now shows `locking_mode=EXCLUSIVE`.

The release or downgrade of an exclusive range now commits the holder's writes to `NAME-journal`, after the database.
`testKillAfterJournalTruncation` failed without that, and passes with it, as does the script in its earlier form.

What remains is `locking_mode=EXCLUSIVE`, which releases nothing, so the rule for kills applies to its unsynced writes. Exempting only the
journal would pair it with an older database under `synchronous=OFF`, and corrupt that. We added no further exception to the rule.
