# recorded-23: Lost blocks read as unavailable during any outage

Status: open

It was recorded with [its design](../store-faults-and-repair-order.md#lost-or-unavailable). A model reproduced it by erasing three
servers while a drained one was stopped.

**Cause.** The leader concluded no loss while any server was down or any store had failed.

**Partial fix.** A stopped server whose last heartbeat reported no failed store now defers the conclusion only for its own partitions.
`TestStoppedServerDefersOnlyTheLossOfItsOwnPartitions` was seen to fail without that, and the first script passes. The last step of
`TestLossIsConfirmedOnlyWhileNoStoreIsOffline` required the bug, and now stops a holder of the partition. No cost.

**What remains.** Any failed store, and any server that has been down since before the leader's election, still defer it for all partitions, which the script now shows.
The map drops a failed store, and only heartbeats say that it exists. Ignoring either case would report a block as lost that can return, which is worse.
An exact answer needs a stored list of each failed store's partitions, and so a new feature level. The client of v0.1.0 cannot be changed.

A new tester, a model, erased two holders while the third was stopped: eight reads failed as unavailable, and the next succeeded once it had returned.

A new tester, a model, read the changed assertion and agrees with it, and saw no false loss in 18 reads while the only holder was stopped, also after its
replacement or drain; the file was readable once it had returned.

**A further attempt, not kept.** The leader ignored a silent server that is draining and has no partition left. The script then passed. But in
the placement test harness, a server whose stores had all failed was drained and stopped, and once the leader had no heartbeat of it, it
concluded a loss for all 32 partitions of one of those stores, which could still return. The map does not tell the two servers apart.
