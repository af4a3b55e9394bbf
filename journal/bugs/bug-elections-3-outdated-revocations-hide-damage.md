# elections-3: An earlier store's revocations replace a damaged list

Status: fixed

A tester, a model, found it by reading the fix of guides-6, which caused it. It was not shown on real processes.

**Cause.** At its start, a block server merged the outdated list of an earlier store into that of its last store. If that one was damaged, the merge
replaced it, so a restore took the outdated list for a complete one.

**Fix.** The merge leaves a damaged list alone. It has no cost.

**Test.** `TestEarlierStoreDoesNotHideDamagedRevocations` failed without the fix.
