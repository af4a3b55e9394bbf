# mount-51: An unlock reports a refusal of writes that are committed

Status: fixed

A tester, a model, reported an unlock that gave `EBUSY` although its writes were in the file. We did not have that record. By
reading: after a commit without a response, a lapse of the lock diverts the draft as a conflict, and a purged base fails it with
`ENOENT`. Both tell a program that the file is unchanged (C4, M8).

While all of a draft's changes may be committed, its failure is now `EIO`. `TestUnlockReportsNoRefusalOfCommittedWrites` got `ENOENT`
without the fix, and passes with it. We did not reproduce `EBUSY`. Cost: none; the redundant copy is still made.

A new tester, a model, saw no write take effect after `EBUSY` in 58,000 events of `test/mounthistory`.

A new tester, a model, paused the catalog 10 times during 260 unlocks and saw only `EIO` (10 times), but got `EBUSY` for committed writes without any fault (quotas-6).
