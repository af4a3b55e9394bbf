# copies-1: A replica whose writes hang serves no unconfirmed backup

Status: fixed

Found by a tester, a model. It breaks BR4, and is a regression: fd9302c passes. The last running replica's file system was frozen with
`fsfreeze`, and `catalog backup --timeout 2s` got no response to `ReadBackup`, in both runs. The control, without the freeze, passes.

**Cause**, from reading. Since the fix of catalog-1, `recordCall` waits for `recordQueue.addRecord`, which saves the file `AUDIT`
without a timeout. A failed write is only logged, but a hung one blocks the download.

**Fix.** The download waits at most 0.5 s for the save, which continues afterwards. `TestRecordIsQueuedWhileASaveHangs` was seen to hang
without that timeout, and the tester's script passes. Cost: a crash before a slower save has ended loses the record.

A new tester, a model, repeated the case after the fix, and it passed.
