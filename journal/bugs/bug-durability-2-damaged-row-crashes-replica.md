# durability-2: A damaged catalog row crashes the replica at every start

Status: fixed

Found by the durability tester, a model. Only `Read` caught the panic of a damaged row, and background tasks use `ReadLocal`.

`ReadLocal` now returns an error. The callers that discarded its result were the real work: a partial scan would have given
`AdvanceEpoch` too high a minimum epoch, an unread interval would have ended an epoch at once, and a partial list of foreign bases
would have skipped a verification. They now stop.

`TestLocalReadReportsADamagedRow` fails without the fix, and the tester's script passes. No cost.
