# mappers-3: Beside a killed writer, a holder's `close` fails and publishes

Status: fixed

A tester, a model, found this regression from the partial fix of promises-5 by reading it (M4). Two holders of ranges had uncommitted writes, and a writer without a lock was killed.
The first holder's `close` gave `EIO`, but its writes were committed. ab063ef and fd9302c give `EIO` and leave the file unchanged.

**Cause.** From reading: `fileHandler.Flush` returns the draft's pending error. The release of the locks, in the same request, then restores and commits the holder's writes.

**Test.** `failed_close_publishes.sh` showed it in 3 of 3 runs, and its control passes. The tester attempted no fix.

**Fix.** The partial fix of promises-5 is undone, and the script passes. `testHolderBesideKilledHolder` again requires that no write is restored: it failed with that fix, and passes without it.
