# health-6: A large commit causes an election each time that it is sent

Status: fixed

The health tester, a model, sent commits of 7.7 MB to replicas with links of 100 Mbit/s.

**Cause.** Heartbeats waited behind the entry on the one connection to each follower.

**Fix.** While entries are backed up, heartbeats and pings also use a second connection. That stops a second after the first
connection stops moving, so a leader whose large packets are lost is still replaced. Raft's repetitions of an entry that is being
sent are dropped, and a leader does not blame its link for the delay or loss that such an entry causes. Counting a partly received
message as contact was rejected, because the leader's quorum check needs replies too.

**Test.** `TestHeartbeatsBypassALargeEntryOnlyWhileItMoves` failed with the second connection disabled. The script passes.

**Cost.** One more connection from each replica to each other one.
