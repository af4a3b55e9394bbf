# elections-1: A stalled last disk keeps a block server from starting

Status: fixed

A tester, a model, found this regression of [guides-6](bug-guides-6-added-store-hides-revocations.md). A server had once got another store,
whose file system was frozen during a later start. The server did not serve for 22 s, until the test ended it, in 2 of 2 runs.

**Cause.** Each start copied the other stores' saved revocations to the last store before serving, without a timeout.

**Fix.** The saver's task makes the copy. `GetSavedRevocations` waits for it, so a restore still gets the whole list. No cost.
`TestSavedRevocationsSurviveTheAdditionOfAStore` was seen to fail with an immediate copy, and the tester's script passed.

A new tester, a model, saw the fixed server start beside a frozen disk, and two restores just after the addition of a store keep both revocations.
