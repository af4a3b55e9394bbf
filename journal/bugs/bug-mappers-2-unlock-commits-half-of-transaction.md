# mappers-2: Beside a killed holder, an unlock succeeds without a helper process's writes

Status: fixed

A tester, a model, found this regression from the partial fix of promises-5 by reading it (L3, L4). A holder wrote one half of its range, and ran `dd` for the other.
The holder of another range was then killed. Every call succeeded, including `fsync` and the unlock, but the file had only the first half.
ab063ef gives `EIO` and leaves the file unchanged. fd9302c commits both halves, and the killed holder's writes.

**Cause.** `listIndependentEditors` restores the handles of the holder's own process, and ignores that another handle has written within its exclusive ranges.

**Test.** `unlock_commits_half_of_transaction.sh` showed it in 5 of 5 runs, and its control passes. The tester attempted no fix.

**Fix.** The partial fix of promises-5 is undone, and the script passes. `testHolderBesideKilledHolder` again requires that no write is restored: it failed with that fix, and passes without it.
