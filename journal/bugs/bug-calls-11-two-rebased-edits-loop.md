# calls-11: Two edits of one file with `Rebase` retry as long as another writer commits

Status: fixed

A tester, a model, suspected it from reading. The second edit always conflicts with the first. The commit gave up only when a
rebase found no newer version, so it made 21 attempts beside 19 other commits.

A conflict is now final if the committed version is the expected one. `TestConflictBetweenTwoEditsOfOneTransactionIsFinal` was seen to fail before the fix. No cost.

A new tester, a model, got `ErrConflict` after 0.4 s on real processes, beside a steady writer.
