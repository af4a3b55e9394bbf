# health-4: One slow request makes leaders resign, and `status` blames their firewalls

Status: fixed

Found by the health tester, a model. A waiting client asks the followers who leads, and each answer counted against the leader.

A request that is executing or still arriving now counts for the leader in every round. Letting clients probe the leader too would
not help older clients, or a probe that waits behind the large frame.

`TestProbesDuringASlowRequestDeposeNoLeader` fails without the fix, and both scripts pass. Cost: a few atomic operations for each
request.

A large response that was still being sent did not count, so [large commits on slow links](../speculative-commits.md#on-slow-links) still made leaders resign.
It now does. `TestRequestIsPendingWhileItsLargeResponseIsSent` fails without that.
