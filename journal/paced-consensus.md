# Paced consensus, and leadership under load

## Problem

In the [full-size baseline](full-size-baseline.md) the leader sent 40,000 to 90,000 segments a second even behind proxies, on hosts that saturate at 130,000. Each append,
commit notice, heartbeat, read request and response was a packet, and only the round trip bounded their rate. Once the link had a queue, leadership moved 11 times in 210 s.

## Rounds

| option | verdict |
| --- | --- |
| One round a millisecond, always | Rejected by arithmetic: a sequential client would fall from 7,000 reads a second to 1,000 |
| A token bucket alone | The same, once that client has emptied it |
| An interval that grows with the last batch, or with the leases | Not built. The leader sees a follower's 10,000 reads as one request, and Go's timers are too coarse below 1 ms |
| **At once if nothing is outstanding, otherwise after 1 ms** (Nagle's rule), with a burst of 8 | Kept |

A follower is busy only while it writes its log. Counting its own read request would hold back the heartbeat response that this request waits for.
The messages of a round share one header and one RPC from feature level 3 on, and are one input of the receiver, so its responses share a packet too.

Five simulated replicas with a log write of 1 ms, 6,000 commits a second, and 10,000 reads on each follower:

| round trip | | packets for each follower and ms: sent; received | mean commit | mean read |
| --- | --- | --- | --- | --- |
| 0.2 ms | before | 10.0; 10.0 | 2.1 ms | 0.6 ms |
| | after | 1.6; 2.5 | 1.9 ms | **2.1 ms** |
| 2 ms | before | 2.2; 2.2 | 4.0 ms | 6.9 ms |
| | after | 1.0; 1.6 | 4.3 ms | 7.1 ms |

So reads beside commits pay up to 1.5 ms on a fast network. Three real replicas in one process, at a load average above 200, showed no difference beyond the noise in three alternating runs:
7,400 to 8,200 sequential read barriers a second before and 5,700 to 8,000 after, and 3,800 to 5,500 against 3,200 to 6,900 commits from 16 clients.

**One packet a millisecond is no upper bound on a fast network.** A leader whose round has ended is idle, and starts the next at once. The test's bound for 0.2 ms was first 1.2, and is 2.
A second reader, a model, varied the code and the load at that round trip:

| variant | sent; received | mean commit | mean read |
| --- | --- | --- | --- |
| as built | 1.6; 2.5 | 1.9 ms | 2.1 ms |
| no exception for an idle replica, which also delays sequential requests | 1.0; 1.0 | 3.4 ms | 3.6 ms |
| rounds of 0.5 ms, which the test rejects | 2.5; 3.3 | 1.9 ms | 1.3 ms |
| as built, with the reads alone | **5.0; 5.1** | | 0.7 ms |

So the bound describes this load, and the general one is a packet each round trip. At 2 ms, reads alone cause 1.0.

Reads used to be grouped twice: for up to 1 ms before the core, and then for its round. A group now stays open until the core requests its index. That removes a timer and a mutex,
and by reasoning half a millisecond. In closed loops it gained 10% with 16 readers and lost 12% with 256.

Lease renewals share a log entry while an earlier batch is in flight. That was not timed, and should gain little: Raft already batched the entries, and 1,000 renewals a second are a seventh of them.

## On 8-core VMs

With 8 proxies, 10,000 clients, 6,000 commits and 40,000 lookups a second, the leader's host counted 85,000 segments a second, **both directions and its tunnel's own included,** and synced its log 460 times.
A commit took 13 ms in the leader, and a lookup 13 ms in a follower, against 3 and 2 for an idle round trip of 2 ms. The hosts' other tenants took 1.3 of the leader's cores.

This was not traced. By the simulation, a follower's read is two round trips and 3 ms of waiting for rounds, so 13 ms implies loaded round trips of 4 to 5 ms, or time in the applier.
One round trip would do: the follower asks the leader for its commit index, and at the same time another follower for its term. That is safe if the leader's answer names its membership,
and the follower counts a majority of that one. It was not built, because it adds packets between the followers, and no latency limit is near.

**A follower that was catching up held every read for a second** before it refused it, for the 30 s after its return from a kill or a pause. Nothing but a timeout told it that it was behind.
It now refuses at once while it lacks an entry that was committed 0.2 to 0.4 s ago. The catch-up itself needs a snapshot after about 30 s of absence at this rate, because the log keeps 32 to 64 MiB.
In two runs of six minutes, with a minute at four times the load, only the kill and the pause changed the leader.

## Load or a slow link

From outside the two are alike, so the earlier design transferred leadership and watched whether the former leader recovered. That is one change of leader for each episode of load.

- **A threshold on the leader's packet rate** was rejected: hosts differ tenfold, and at the studio's peak a faulty link would never be left.
- **Comparing with the highest load at which the link was good** was rejected: a saturated link serves the same rate as one that is just below.
- **Kept: an experiment.** The leader starts no request for two round trips and 100 ms. Credits run out and clients fall silent, so a queue drains, but a slow link stays slow.

In the simulation, a link with a queue of 20 or 300 ms while entries are uncommitted changed the leader 2 times in 150 s, and 15 times if it also lost 5% of its segments. With the probe it is 0.
The cost is one pause every 2 minutes of such load, and 120 to 300 ms more before a slow link is left, which still takes under 2 s. Traffic that ignores credits can still fail the probe.

## Failover

Five replicas and four proxies at 1,000 commits and 6,700 lookups a second, one run each at a load average of 100: the longest gap between commits was 550 ms after a kill and 564 ms after a pause.
No request failed, and the slowest took 0.7 and 1.3 s. The election's timeouts were left as they were.
