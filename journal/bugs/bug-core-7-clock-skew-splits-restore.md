# core-7: Clock skew makes `restore -r` restore part of a removal

Status: fixed

The tester of the core, a model, found it. The pause between two removals was measured with the wall clocks of two leaders.

The first fix let the epochs overrule the wall times within a minute. An outage stops the epochs, so that caused
[api-2](bug-api-2-restore-revives-earlier-deletion.md). The stored times cannot tell an outage from a step, but the running leader can, with its monotonic
clock. It now stamps a lease's removal less than 10 s after the previous one unless 10 s have really passed. A new leader starts from its
predecessor's clock, which it learned from the node checks. The epochs remain a lower bound, for a clock that goes back.

`TestNewLeaderContinuesTheRemovalTimesOfItsPredecessor` and `TestEpochsOverruleAClockStepBetweenRemovals` were seen to fail without
that. Cost: after a forward step, the audit and directory times of a lease's removals lag, and catch up by 10 s with each removal.

After a restart of the whole catalog, no replica knew that clock. The witnesses now follow it too, from the leader's records, and a
replica that starts asks each for its estimate before it counts that witness's answer.
`TestRestartedReplicaAdoptsTheClockThatAWitnessSampled` was seen to fail without that, and the earlier script passed 5 of 5 runs. Cost: one
more call to each witness at a start.

What remained: if every witness also restarts within those 10 s, no node has another clock to compare, and the nodes are as after a real
outage, which must count as a pause (api-2). A backward step can hide a pause of under two epochs. Only the client knows the pause then.
Storing its monotonic time needs a feature level, and letting it choose the commit's time would let it forge the audit log.

**A further attempt, not kept.** A witness without an estimate answered with its own wall clock, which in the script has not stepped. The
script still showed the bug, in one run, and the reason was not found. From reading, it is also unsafe: if the witnesses' clocks are behind
the leader's, a real outage would count as no pause, which is api-2. Saving the estimate with the boot ID was not tried; it would cover
restarts of processes, but not of machines.

**Fix.** At level 3 each removal carries the client's monotonic time, and the trash row stores it beside the leader's. It decides only which of that lease's
own removals belong together, so a false one forges nothing. No server's clock matters then, and the leader no longer holds back audit times after a step.
The epochs remain a lower bound, because a monotonic clock stops in a suspend. The mechanisms above still serve level 2.

A number for each series of removals would be 2 bytes smaller, but puts the 10 s in every client, and needs state there. Cost: about 4 bytes in a trash row.
`TestClientTimesOverruleEveryClockOfTheServers` covers a step in each direction, and the script passed on real processes.
