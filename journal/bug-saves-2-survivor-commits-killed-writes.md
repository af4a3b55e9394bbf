# saves-2: The next holder commits half of a killed holder's transaction

Status: open

The saves tester, a model, found this regression from [writes-10](bug-writes-10-kill-corrupts-wal-database.md). A writer
locks a byte outside its data, and is killed beside another holder on its mount. `mayBeObserved` takes its writes for
shared memory, so the other's next unlock commits them.

Requiring a writeback of a mapping there may fix it. Time ran out before that could be tested against the corruption of
writes-10, which is the worse bug.
