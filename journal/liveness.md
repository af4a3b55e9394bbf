# Liveness without polling the leader

**Problem.** At full size an idle leader served 1,920 heartbeats and 360 `PollGC` a second, and sent 400 pings and 150 padded checks.
Once its packets were delayed by seconds, it counted 4 or 5 of 1,205 nodes as up (full-size-baseline.md).

## What passes through a proxy

| option | verdict |
| --- | --- |
| Whole heartbeats, in batches | Rejected. They carry R13's confirmations, and the leader would still decode 2,400 a second, twice |
| Keepalives up; settings, level and the servers that are down back through the proxy | Rejected. A proxy could raise a store's level or its seen revision for good, and two paths for one state need an order |
| **Keepalives up; one bit back that says "call the leader"** (chosen) | All state keeps the path of v0.3.0, so the code for level 2 is the same code with the bit always set. A change that concerns everyone, such as a server going down, costs 1,200 heartbeats once |

A server alternates between its two proxies instead of sending to both. The timeout of three intervals tolerates the loss of every
second keepalive, and a lightly loaded server's cost is its wakeups (block-server-idle-cost.md).

The proxy holds a keepalive until the leader has answered. Answering at once with the result of the previous summary leaves R5's
1.5 s no margin. It keeps up to 32 summaries in flight: with one, a round trip above 1.5 s would make every server silent after each.

## A timeout is no evidence on a slow leader

The direct probe alone does not meet the requirement, because it passes the same queue as the summaries. A probe that times out
therefore counts only after the leader has completed a read barrier, and waited four times as long as that took. With 6 s added to
every message of the leader, `TestSlowLeaderMarksNoServerDown` sees no server down. The periodic ping uses the same rule. A catalog
of one replica has no such round trip, and so no protection.

Keepalives create one new failure: a server that reaches its proxies and not the leader would stay up with stale reports. Stopping
them after a few seconds without a heartbeat's response would bring back the marking under load. So they say that the heartbeat is
late, which suspends releases and conclusions of loss, and stop only once it has failed. A heartbeat a minute finds such a link on an idle server.

## Measurements

`scripts/measure_idle.sh BINARY 1200 10000`, with five replicas, on a quiet 32-core VM: three alternating runs of 30 s. The new build has
32 proxies, and also the pushed membership and revocations. **v0.3.0 changed its leader in at least two of its three idle runs,** so
its column sums all replicas.

| per second | v0.3.0 | now, at the leader | now, at the four followers |
| --- | --- | --- | --- |
| `ListCatalogReplicas` | 19,600 to 21,800 | 0 | 0 |
| `SendServerHeartbeat` | 1,840 to 2,190 | 0 in these windows; 20 by design | 0 |
| `PollGC` | 103 to 136 | 0 | 0 |
| `ListRevocations` | 1,230 to 1,570 | 1 to 2 | 71 to 78 |
| `GetSettings` | 86 to 560 | 0 | 0 |
| `ListClosedTransactions` (only after uploads) | 0 | 0 | 0 |
| `SendKeepaliveSummary` | | 130 | 0 |
| `Watch` | | 33 | 815 |
| `GetRoutes` (each client once in 10 minutes, and its first falls into the window) | 0 to 15 | 81 to 141 | 0 to 61 |
| `AwaitCredits`; `RegisterProxy` | | 11 to 18; 7 | 0 to 7; 0 |
| from the leader: `CheckNode` to block servers; to replicas | 141 to 152; 9 | 16; 10 | |
| `Ping` at block servers, from the leader and from checked nodes | 830 to 960 | 125, of which the leader's own are 44 by design | |
| from the leader: `SyncWitness`; `Ping` to proxies | 80 to 117 | 15; 33 | |
| **cores** | **4.9 to 5.2** (the leader 4.5 in the run that kept it) | **0.39 to 0.41** | 0.61 to 0.66 |

The proxies served 2,440 keepalives a second on 0.7 cores together. Raft's messages are not counted; a profile with 800 servers gave sending
them 16% of the leader's time, and the controller 8%.

- **Wrong guess:** that a summary costs the leader little. Each had its own read barrier. With 48 proxies and 100 servers, letting
  them share one every 50 ms took the leader from 241 and 205 ms/s to 173 and 150.
- The controller's periodic pass now waits 50 µs for each partition, and liveness has its own loop. By placement-policy.md, the pass
  took 20 to 40% of a core at 14,400 stores; the new share there, about 3%, is computed and not measured.
- The pings and padded checks are paced by the cluster's size, so at 1,200 servers a fault that only they detect takes up to 75 s instead of 8 s to be noticed.

On real processes under `studio` (20 servers, 4 proxies, one run): pausing all proxies, killing them all, and killing the leader marked no
server down. A killed server was down after 1.5 s, and a paused one after 1.7 s.
