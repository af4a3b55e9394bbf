# A follower's read in one round trip

**Problem.** At full size a lookup spent 14 ms inside a follower, at a least round trip of 2 ms, of a typical read's 30 ms. The follower asked the leader, which sent heartbeats,
collected a majority and answered: two round trips, and up to three waits for a [round](paced-consensus.md).

| option | verdict |
| --- | --- |
| A leader's lease | Rejected: no promise depends on a clock |
| The requester counts as one acknowledgement | Enough for three voters. Five still need the heartbeats |
| The follower asks every voter | Three times the packets between followers, whose hosts are near their limit |
| **It asks the leader and as many followers as a majority needs, and all voters if that is late** | Kept |

The leader answers at once with its commit index, if it has the follower's term and membership. The others answer if they have the term. A majority was then in that term after the read began, so no later
leader had committed anything before it. The follower keeps asking those that answered first, so a silent one costs one read up to 40 ms.

The leader's heartbeats had also carried the commit index. The response now does: a follower that has applied an entry of the term has a prefix of the leader's log, and gives Raft that index as a heartbeat.

Five simulated replicas with a log write of 1 ms, 6,000 commits a second, and 10,000 reads on each follower:

| round trip | | the leader's packets for each follower and ms: sent; received | mean commit | mean read |
| --- | --- | --- | --- | --- |
| 2 ms | before | 1.0; 1.6 | 4.3 ms | 7.1 ms |
| | rounds of one round trip, up to 2 ms | 0.71; 1.14 | 4.3 ms | 7.7 ms |
| | and direct reads | 0.58; 1.05 | 4.3 ms | **4.0 ms** |
| 0.2 ms | before | 1.6; 2.5 | 1.9 ms | 2.1 ms |
| | direct reads | 1.6; 2.9 | 1.9 ms | 1.0 ms |

The table omits the new packets between followers: up to one request and one response for each follower and round. If a follower accepts the leader's answer alone, the scripted test and two of the random seeds fail.
