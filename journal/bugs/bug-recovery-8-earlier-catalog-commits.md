# recovery-8: The earlier catalog acknowledges commits after a restore

Status: fixed

Found by the recovery tester, a model. A leader asked the witnesses only after it had begun to serve.

The first fix made a starting process ask them before it campaigns, for up to 20 s. If no witness of the restore answered in that time, the old
processes served until one did. They cannot tell that from a restart of the catalog without its block servers, after which it was promised to serve
(C10), so one of the two promises had to change.

| option | result |
| --- | --- |
| The restored leader calls the earlier addresses | Rejected. The partition that hides the witnesses can hide it too |
| Serve without witnesses only after a downtime below T, and make each restore wait T | Rejected. C10 still fails after T, and every restore is slower |
| Elect a leader, and refuse only commits | Rejected. Its reads are wrong answers, and every commit pays for the check |
| Wait for a majority of the witnesses, without a timeout | Chosen. It removes two timeouts, and is what a rebooted catalog already does |

A process also passes when it hears a leader, or a member whose poll reply says that it has passed. Without the second, a restarted replica with the longest
log and a running one that is behind could elect nobody (`TestRestartedReplicaNeedsNoWitnessBesideARunningOne`). A request for a vote served for that at
first, but a replica that knows that it lacks a witnessed entry sends none. A heartbeat finds a witness at a
new address. A refused `trust-disk` used to end the check, and no longer does.

**Cost.** If every running replica has restarted while half or more of the witnesses are down or empty, the catalog waits, where it used to serve
names. `status` names them, and `trust-disk --force` ends the wait. A restore that was forced without most witnesses has stored its era on too few
of them, so its guide says to erase the earlier disks.

`TestRestartedMajorityOfAnEarlierEraAsksTheWitnessesFirst` now keeps the witnesses silent for a minute. The tester's script passed on real processes.
