# health-7: `/readyz` of a catalog follower is 200 however far behind it is

Status: fixed

Found by the health tester, a model. A follower compared itself with its own commit index, which Raft limits to its log. It now
also uses the applied index in the leader's pings, and is not current before it has one.

`TestFollowerThatReceivesOnlyHeartbeatsIsNotCurrent` fails without the fix, and the tester's script passes. Cost: a follower is
ready up to 200 ms later.
