# recovery-1: After a restore, a running mount corrupts an open SQLite database

Status: fixed

The recovery tester, a model, restored the catalog under an idle connection. A lock followed only a higher version, so
the connection kept the lost one, and its range lock then merged its pages into the restored one. A lock follows any
other version. Uncommitted edits never move to a lower one.

`TestLockFollowsRestoredVersion` failed on the code without the fix, and passes with it. Its script passes. Cost: none.
