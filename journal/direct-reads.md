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

## One packet each way for each request

In the next full-size run the round trip to the leader's host was 7 to 13 ms, and 2 ms between followers: its 19,000 packets a second each way queued in the VM's tunnel. Consensus had 1,000 for each follower and
direction, and 600 acknowledgements, because the rounds followed the *least* round trip.

Longer rounds would cost a read what they save it, by arithmetic. So while a follower's requests overlap, they and their responses wait for no round, and everything else waits for them. The requests are three quarters
of their *mean* latency apart, up to 3 ms, so a queue lowers the rate that causes it. Commits pay for it, and their limit has the slack.

| round trip | | sent; received | mean commit | mean read |
| --- | --- | --- | --- | --- |
| 8 ms | before | 0.59; 1.21 | 10.0 ms | 9.7 ms |
| | after | **0.37; 0.37** | 14.1 ms | 9.5 ms |
| 2 ms | after | 0.70; 0.70 | 5.8 ms | **2.8 ms** |
| 0.2 ms | after | 1.5; 2.1 | 2.3 ms | 1.0 ms |

The test's bound on a commit was raised for this by one round trip, up to 4 ms. **Wrong at first:** a request that overlapped no other was held too, until the next one did. On a fast network that
sustained itself, and commits took 3.6 ms.

Each replica dials its own connection, so no acknowledgement travels with data. Delaying them was not tried: a sender with a small congestion window would wait 40 ms for them.
