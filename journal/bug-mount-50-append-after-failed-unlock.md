# mount-50: An append is committed after its unlock has failed

Status: fixed

A tester, a model, reported an append that arrived 6 s after its unlock had failed. Appends were retried in the background
after the release too, so they could land within another holder's critical section (L4).

The appends of a holder of an exclusive lock now go to a recovery name, as its other writes do.
`TestAppendIsNotCommittedAfterItsUnlock` failed without the fix, and passes with it. Cost: the uncommitted appends of other
processes on that mount go with them, and those processes get `EIO`.
