# promises-1: a quota publishes a partial save

Status: fixed

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks M8 and M10. After `EDQUOT` from a write, `close` succeeded, and 900,000 of 2,400,000 bytes replaced the file.
There was no local copy. With no lock, `flock` or a lock on the whole file, the file was unchanged.

**Cause.** Since connectors-21, `editsDatabase` takes every holder of a range for a database, unless it opened with `O_TRUNC`.

v0.2.0 passes the script.

**Fix.** Only a lock within the bytes that SQLite's file format reserves for locks marks a database. Cost: a quota fails the whole
draft of any other database, which goes to a local copy, as in v0.2.0.

**Test.** `testQuotaOfDatabase` now locks the bytes that SQLite does, and has a case with another range. That case failed without
the fix, and passes with it, as does the script.

A new tester, a model, exceeded a quota under six ranges, four of them at the edges of SQLite's, and in all 18 cases `close`, `fsync` or the unlock gave `EDQUOT` and the file was unchanged.
