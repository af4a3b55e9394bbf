# access-16: A change of leader silently drops a shared lock outside its holder's grants

Status: fixed

Found by the access tester, a model.

`ReportLocks` dropped the sets that the caller may not read, and answered with success. Its response now lists the owners whose ranges were not restored, and the client gives them `ErrLockLost`. Accepting every report would have bypassed the read grant that a lock needs.

Test: `TestHolderLearnsOfALockThatANewLeaderDenies`. It fails without the fix and passes with it. The bug's script passes.

Cost: two fields in `ReportLocksResponse`, which earlier clients ignore.
