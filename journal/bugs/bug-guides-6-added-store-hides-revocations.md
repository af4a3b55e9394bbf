# guides-6: A restore readmits revoked users if the block servers have another last store

Status: fixed

Found by a tester, a model. Promise: BR10. Also on fd9302c. Unlike in promises-2, every block server runs and has the list on a disk.

- Trigger: a user is revoked after a backup. While the catalog is lost, the block servers restart with an additional store. From reading, a last disk that is
  not mounted has the same effect.
- Harm: the restore says that 4 of 4 servers answered, and the revoked user reads files again. Nothing reports it.
- Cause: `RunBlockServer` reads and writes `REVOCATIONS` only in its last usable store, and `LoadList` answers an absent file with an empty list.

The tester's script showed it in 3 of 3 runs, and its control passes.

**Fix.** At its start, a server adds the lists of its other stores to that of the last. `TestSavedRevocationsSurviveTheAdditionOfAStore` was seen to
fail without that, and the script passes. A server that starts without its last disk still does not know the list, which is the case of promises-2.

A new tester, a model, added stores twice around two revocations, which both survived a restore, and found the regression elections-1.
