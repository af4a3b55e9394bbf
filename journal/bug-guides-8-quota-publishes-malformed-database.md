# guides-8: A quota publishes a malformed SQLite database

Status: open

Found by a tester, a model, who compared docs/mount.md with the promises. Promises: M8, M10. It is what remains of promises-1. fd9302c leaves the file unchanged.

- Trigger: a quota refuses a write of a transaction with `journal_mode=OFF`.
- Harm: SQLite reports the error, but the earlier writes become the current version, which is malformed. There is no local copy.
- Cause: since connectors-21, a quota fails only the one write to a database, so that SQLite can roll back. Without a journal it cannot.

`test/bugs/testdata/guides/quota_publishes_malformed_database.sh` showed it in 3 of 3 runs, and its control passes.
