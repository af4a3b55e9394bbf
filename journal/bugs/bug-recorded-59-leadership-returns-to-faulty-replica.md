# recorded-59: Leadership can return to a faulty replica, or move under load alone

Status: open

Collected from the journal by a model. health-4 removed one cause of needless transfers.

**A faulty replica.** `TestPermanentFault/follower_re` with `-first-seed 1 -seed-count 1060` failed 3 to 5 of 80 runs. A new leader has not
checked its followers yet, so it could transfer to one that refuses connections, and that one never resigned. A leader that fails three of
its own checks now has its followers ping it, and resigns if all of those fail. Its own check alone would not do: where a machine cannot
call its own address, leadership would circulate. All 80 runs pass. `TestLeaderThatNoReplicaCanCallResigns` was seen to fail without it.

**Load.** Leadership was reported to move every 6 s under CPU load, because the limit of one transfer in 10 s applied to each replica (O4).
A slow leader now tells its successor, which keeps the limit unless its disk is full or stalled.
`TestTransferLimitAppliesToTheSuccessorUnlessItsDiskStalls` was seen to fail without that. Cost: a successor that is slow too leads for 10 s.

**Noise.** In a CI run, with all replicas on one disk, a leader whose writes took 30 ms transferred to a replica that reported 1.6 ms and had been
a voter for 0.7 s. Its periods as a learner had counted, and each of the five periods could have a different slow resource. Now only a voter's
periods count, and for one resource the leader's best period must be slow against the follower's worst. `TestPeriodsBeforeAPromotionDoNotCountTowardATransfer`,
`TestShortDelaysOfDifferentResourcesCauseNoTransfer` and `TestLeaderStaysWhileItsLatencyOverlapsThatOfItsFollowers` were seen to fail without that.
The tests of slow leaders are unchanged. Cost: a new or recovered replica can replace a slow leader only after 1 s.

What remains: load that slows only the leader's disk or CPU for a whole second can still move leadership every 10 s. A longer backoff would keep a leader with a
real fault (O2). Six writers for 80 s, at a load average of 40 on an 8-core VM, caused no transfer even before the fix, so there is no script.

A tester, a model, delayed the leader's fsync on an overloaded machine, in 12 trials each: the median time until its replacement was 1.8 s for a delay of 30 ms (fd9302c: 1.5 s), and 3.9 s for 10 ms, once over 8 s (fd9302c: 2.0 s, at most 4.6 s).
