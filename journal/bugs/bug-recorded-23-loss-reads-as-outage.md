# recorded-23: Lost blocks read as unavailable during any outage

Status: fixed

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

**Fixed at feature level 3.** Among 7,200 disks one has always failed, so no loss was ever reported. A store's record now has the boot in which the map listed every copy that the store reported. When such
a store fails, the entry that takes it off its partitions notes them in the record. A failed store, and a server that the leader has never heard from, then defer only their own partitions.

The boot ID is what makes that safe: a disk that has just returned, or whose catalog was restored, may have copies that the map does not list, and still defers every partition. A flag instead
of the boot ID could be set by an entry that was planned before a restart. The cost is one batched log entry after a server starts, and 32 numbers for each failed store.

`TestFailedStoreDefersOnlyTheLossOfItsOwnPartitions`, `TestNewLeaderKnowsThePartitionsOfAStoppedServer` and, on real processes,
`TestLossIsReportedBesideAServerThatHasBeenDownSinceBeforeTheElection` fail without it. `TestStoreWhoseCopiesMayBeUnlistedDefersEveryLoss` covers the other direction.
