# quotas-5: `close` reports a removed grant as a conflict

Status: fixed

A tester, a model, found this regression from the fix of recorded-8 (M7, M10). After `grant none` during a save, a `close` beside another writable descriptor
gave `EBUSY`. Nobody else had committed the file. fd9302c passes.

**Cause.** From reading: `detectConflict` takes any permanent error of `Stat` for another version, and `openSameFile` turns the denial into a conflict.

**Test.** `removed_grant_reads_as_conflict.sh` showed it in 2 of 2 runs, and its control passes. The tester attempted no fix.

**Fix,** by a developer, a model. `detectConflict` leaves a denied lookup to the commit, which gives `EACCES`. `testCloseAfterRemovedGrant` failed without the fix, and passes
with it, as does the script. Cost: none.

Another tester, a model, removed the grant beside two descriptors, with and without its return and a remote save: `close` gave `EBUSY` only for a real conflict.
