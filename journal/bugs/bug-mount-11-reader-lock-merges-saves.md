# mount-11: Another process's shared lock merges two conflicting saves

Status: fixed

The mount tester, a model, took `flock -s` in a reader while a process without a lock was saving. The lock replayed the
whole draft on another mount's save. The draft records the handles that edited it, and moves only if each belongs to the
locker or to a holder of a range. The same check keeps one process's range lock from merging another's save at its
commit. Handles that only emptied the file are exempt, or the waiters for a lock file would fail each other.

The reader's lock fails with `ESTALE`. Diverting the save instead would have cut it short.

Each of `testReaderLockBesideSave` and `testRangeLockBesideSave` failed on the code without the fix, and passes with it.
Its script passes. Cost: more `EBUSY` and `ESTALE`.
