# store-15: A merge commits tree nodes that only isolated servers have

Status: fixed

A tester, a model, suspected it from reading, and the block store's developer, a model, showed the missing check in virtual time. It takes three members without contact to the
catalog, and a route request that takes over 1 s. If those members had been removed meanwhile, the merged version would be unreadable. That loss was not run.

**Cause.** A put then leaves the check of its route to `ConfirmRoutes`, which clients call before a commit. The catalog's combiner did not.

**Fix.** It does so after each upload. The call sends no request unless a put was left unconfirmed.

**Test.** `TestMergeConfirmsTheRoutesOfIsolatedServersBeforeItCommits` failed without the fix. There is no script.

A new tester, a model, ran `test/history` while three of six servers lost contact with the catalog seven times, and saw no violation in 68,306
events; no isolated server was removed.
