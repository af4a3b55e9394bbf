# A full cluster under load

**Problem.** In [run 3 at full size](full-size-with-proxies.md#why-the-stores-filled) the stores filled after an overload and a power loss, and no cycle finished in the remaining 190 s.
This entry has what that run's samples and logs show, and what changed. The figures of the tests are in virtual time, on 8 to 20 servers.

## What happened

| time | event | evidence |
| --- | --- | --- |
| from 17:22:50 | Families grow past 1,000 old versions, so their purges are deferred | Sweeps become bursts, up to 90 s apart. Free space falls from 570 to 290 GB before the overload |
| 17:29 to 17:32 | A few shards end 20 to 40 s after the others | Rates of 3,000 nodes a second, all on one or two hosts, after 20 s at 150,000 |
| 17:32:35 | The power fails with most shards of cycle 55 delivered | 1,199 servers later log "result is truncated after 0 chunks" |
| until 17:33:40 | The rest of that useless cycle is marked | 65 s, in which 85 GB of the last 110 are written |
| from 17:33:45 | Every server asks for the sweep plan after each poll, to sweep from a peer, and no peer has swept | 360 to 1,080 `GetSweepPlan` a second to the end, with a constant backlog of 2 s: **16 MB/s on the leader's link.** 7,000 `ListPartition` a second |
| from 17:34:00 | The catalog offers the last 5 to 100 MB, on a few hosts, to 10,000 clients | Those hosts have 14,000 to 32,000 sockets and up to 8,900 reservations a second, and nine stop writing samples. 30 to 70 servers flap. 10,000 to 22,000 `GetWritablePartitions` a second |
| the same | Each batch of a mark waits for them twice | below |
| 17:35:32 | Leadership moves for a round trip of 158 ms | Each new leader offers all partitions until it has heard the stores, which brings 90,000 to 130,000 refused reservations a second |

**The guess that each round waited for its slowest call was right, and half of the cause.** A round waited 16 s for a flapping server, and then probed all 1,200 servers, which took another 16 s.
120 workers with 512 nodes in 32 s are 1,920 nodes a second, and 1,100 to 4,700 were measured. The leader saw 3 to 7 `ListRoutes` a second, one for each probe, and the servers 4,000 to 8,000 `ReadNodes` a second, mostly empty.

**Wrong guess:** that the clients had saturated the leader. Their answers were errors of a few bytes. The bytes were the collector's own.

## Changes, each with its test

| change | before | after |
| --- | --- | --- |
| A mark asks a node's next holder once a call is overdue, and avoids that server meanwhile. The probe is deleted | 17.7 s if 4 of 20 servers answer after 3 s; 54.6 s if never; 2.7 s if healthy | 3.4 s; 3.4 s; 2.7 s |
| A result is rejected only if some partition got none, not for any three missed servers. A host has ten | 3 attempts | 1 |
| A replica asks for the plan only after it has found a peer, and searches ever more rarely | 480 plans and 1,440 searches in 2 minutes | 0 and 192 |
| A cycle is abandoned if 75% of the servers have restarted during its mark | released, and swept by none | the next one frees the space |
| A shard gets a second attempt at 1.5 times the median, and more than three may | after 48 s at the run's settings | after about 22 s, by arithmetic |
| No cycle defers once the stores have grown by an eighth of their free space | six cycles of any length | about 60 GB at the run's size, by arithmetic |
| A proxy merges the requests for writable partitions, 5 a second | 1,000 from 100 clients | at most 30 |
| A client believes "full" for 0.5 to 1 ms for each lease | one request for each put | at most 13 a minute among 10,000 clients |
| The cluster is full once 75% of its stores are, and the others have under 2% free | the remainders are offered | refused |

**Cycles also repeated each other.** One that begins before the previous one is swept follows an older `S`. The run's deferring cycles fetched 0.8 million nodes, which is two intervals' versions, and the cycle after a complete one
marked the large families whole again. That made it late too. A cycle now waits up to three polls for those sweeps; in the test, four cycles in a row then follow their predecessor.

Batches have 2,048 nodes instead of 512, which took the healthy test from 88 calls to 69. A worker whose own store is nearly full marks at four times the rate; its gain was not measured.

## On real processes

12 block servers of 50 MiB, 2 proxies and 500 clients at 100 publishes a second, on a shared 32-core VM. GC is paused until the stores have been full for 9 s. Two runs of each, alternating.

| | before | after |
| --- | --- | --- |
| reservations | 3,133; 2,764 | 1,038; 1,097 |
| `GetWritablePartitions`, at proxies and replicas together | 3,507; 3,569 | 1,492; 1,478 |
| uploads succeed again after `gc resume` | within 5 s | within 5 s |

**The merging in the proxy first made this worse:** 23,558 reservations against 2,790, in one run with larger stores. While its request waited up to 200 ms, a put tried route after route, 42 times in a test.
It now waits for the answer once a second try has found a full store. No test in virtual time had shown that, because each had only one of the two parts. At this size the old code does not stall.

## The size of a sweep plan

A plan has a frontier of 6 bytes for each lease, and all 1,200 servers ask for it at once. In run 3's samples, 5 s apart, that did not delay the leader: a lookup took 7.1 ms in the quarter of them with the fewest plans, and 7.5 in that with the most.
Marks did cost, 25% of a get's time and 20% of a put's. So the plans were left alone.

**That was wrong, or too coarse.** In the next run's samples, 2 s apart, a follower's read confirmation took 3.9 ms without plans and 6 to 10 ms with them, in a third of all seconds. A server now gets both frontiers as differences from the
last one that it has, with a checksum: 10 KB instead of 60 for 10,000 active leases. They are sent at 8 MB/s instead of 16, and should take 1.5 s of a cycle instead of 4.5, with no refusals. Followers could serve the plans, but theirs are the links
that lookups use.

## Options that were not built

| option | why not |
| --- | --- |
| Sync the spool | 120 shards on 1,200 servers are 7,200 more syncs a second at a cycle of 20 s, beside the puts' 19,400 |
| Verify the spool at a start, and report the lost shards | A file that was never synced may be absent instead of empty. A restart also breaks the results in flight, so counting restarts is nearly as exact |
| Cache the plan at each server | Its revision must be newer than any that the store has seen, which each heartbeat raises |
| Cache the answer in the proxy | A put that follows a sweep or a new server could get an older refusal. Merging only unsent requests keeps every answer current |
| Cancel the call that lost a hedge | Its timeout is how the breaker learns of a silent server before the delivery |
| Defer nothing above a fixed fill | Most clusters are 70% full and have room for weeks of garbage. The run was at 40% and had room for 8 minutes |

## What remains

- The delivery of a result still waits up to four polls for a silent server that the leader reports as up.
- Three empty servers that join a full cluster receive every client's puts.
