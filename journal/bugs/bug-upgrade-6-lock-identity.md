# upgrade-6: Two mounts hold the exclusive lock of a file that was renamed before `upgrade finalize`

Status: fixed

Found by the upgrade tester, a model.

An inode that had ever requested a lock kept its identity, but at level 1 a rename gives the file the target's. It now keeps the identity only while it holds locks, and a lookup replaces an inode whose identity is not the entry's.

Test: `TestLocksExcludeOnAFileThatWasRenamedBeforeFinalize`, at level 1. It fails on fd9302c's binary and passes with the fix. The bug's script passes.

Cost: None.
