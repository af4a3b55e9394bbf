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

What remains: load that slows the leader's disk or CPU can still move leadership every 10 s. A longer backoff would keep a leader with a
real fault (O2). Six writers for 80 s, at a load average of 40 on an 8-core VM, caused no transfer even before the fix, so there is no script.
