# saves-2: The next holder commits half of a killed holder's transaction

Status: open

The saves tester, a model, found this regression from [writes-10](bug-writes-10-kill-corrupts-wal-database.md). A writer
locks a byte outside its data, and is killed beside another holder on its mount. `mayBeObserved` takes its writes for
shared memory, so the other's next unlock commits them.

Any exclusive lock of the killed process now guards all of its writes, so they go to a recovery name, unless another
holder has a writable mapping of the file. `testKilledHolderOfLockByte` failed without the fix, and passes with it.
Cost: a read of the other holders' `/proc/PID/maps` after a kill.

A mapping now counts only if the uncommitted writes include a store to one. `testKilledHolderBesideUnusedMapping` failed
without that, and passes with it, as does the script in its earlier form.

What remains: a writer with only a shared lock, and stores to a mapping beside a holder that has the file mapped. A revert
there would remove bytes that the survivors rely on, as in writes-10, or their own stores. A writeback names no process,
and `testKilledHolderOfSharedMemory`, which must keep the stores, makes the same calls as the present script.

We tried reverting after every kill. The script passed, but `testKilledHolderOfSharedMemory` failed: a survivor whose own stores
had succeeded got `EIO`. `testKilledWriterBesideSharedLock` failed too, because visible bytes vanished under a held lock. We removed it.
