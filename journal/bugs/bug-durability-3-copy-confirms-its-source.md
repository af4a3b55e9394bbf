# durability-3 (= recorded-5): One divergent replica causes a current file's blocks to be freed

Status: fixed

Found by the durability tester, a model. A returning replica installed a divergent leader's snapshot, confirmed its GC roots, and
helped to outvote the intact third replica.

A copy was counted as independent evidence. A replica now marks its state as an unconfirmed copy before it installs a snapshot. GC
input and a verdict of divergence need two replicas without that mark, or all replicas. The mark ends when such comparisons have
covered every key. Recording the snapshot's source would confirm slightly more, but needs chains of sources. Refusing snapshots
during a dispute misses a divergence that no comparison has reached.

`TestCopyOfADivergentLeaderIsNoEvidence` fails without the fix, and the tester's script passes. The documented remedy for three
different states, emptying one follower, relied on the bug. Now both are emptied, and
`TestEmptyingTheFollowersSettlesADisputeOfAllReplicas` changed with it.

Cost: for one pass after a snapshot (hours at full size), GC waits if another of three replicas is down, and a divergence needs an
operator. Two replicas that derive the same wrong state independently, through a defect of the program, still confirm each other;
no comparison can detect that.

That test, and my first text of the remedy, restarted leaders until the intact replica led. The replicas campaign in the order of
their Raft IDs, so the third may never win, and the test once looped for 14 minutes. Both now make its log the only one that can win.
