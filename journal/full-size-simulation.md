# The collapse in simulation

v0.3.0 collapsed [at full size](full-size-baseline.md), which costs 258 core-hours to see. The seeded simulation has 4 clients and a network of
unlimited capacity, so it could show neither the collapse nor its remedy. `test/scale/simulation` is the test that can.

## Options

| question | rejected | chosen |
| --- | --- | --- |
| Which scheduler? | The seeded simulation's. It polls every waiting task of a process after each step, and a collapse has 100,000 of them. It also replaces `consensus.Replica`, whose batching is part of the remedy | A `testing/synctest` bubble. A wait is O(1), and all production code runs unchanged, except that a replica must not block on a pipe (`IsSimulated`). A run is no longer exactly reproducible |
| Which rate? | A quarter of the load on hosts of a quarter of the packet rate. Heartbeats and the proxies' flush interval do not scale with it, so the ratio of background traffic would be invented | The full rate, for 15 virtual seconds |
| Which network? | The real transport, which makes raw system calls | A model at the level of `rpc.Caller`, whose one constant is from the baseline: 130,000 segments a second for each host, taken as 100,000 without ACKs. It was not tuned |
| Which block servers? | Emulated heartbeats, which would be outdated by the next change | 1,200 production servers with a store in memory each |

The first three were decided by reasoning, and not built. Blocks are left out for their CPU time, so **this says nothing about the block path.**
Computing takes no time either, except for applying an entry, so a proxy or a follower is limited by packets alone.

## v0.3.0

The test ran on 0c21937 without proxies, with only `IsSimulated` added. Idle, its leader served 2,400 `ListCatalogReplicas` and 2,400 heartbeats a second;
the real one served 2,540 and 1,920. All four runs held the target's load, with a p99 under 40 ms, until the leader was killed:

| run | after the kill | with four times the load, and afterwards |
| --- | --- | --- |
| 1, an earlier schedule | collapse: nothing that started 2 s after it succeeded. 46,000 lookups a second became 165,000, and 988 commits, then 168, arrived | nothing succeeded, and at no load the replicas still got 140,000 lookups a second |
| 2, without an overload | a sixth of the operations took up to 17 s for the next 9 s, and 1% to 2% of the reads still failed after 20 s | |
| 3 | 13% of the operations had not ended when the run did | collapse: from its second second on, no operation met its limit |
| 4 | collapse: no operation met its limit, 28 commits arrived a second, and there was no leader after 6 s | five more terms; under 1% of the reads succeeded, also 7 s later |

So **the leader's death alone collapses it in two runs of four,** and it collapsed in all three that had the overload. The first run suggested that the
death always does; the second showed that to be wrong. The real cluster missed its limits at every rate, and here v0.3.0 meets them until the fault:
the model is kinder than those VMs, which had stolen CPU time and the block path's handshakes.

## With proxies

| build | killed leader | silent leader | four times the load |
| --- | --- | --- | --- |
| proxies that shed at 500 ms, and clients that then fail new calls at once | **4,712 publishes and 33,754 reads failed** | 10,563 and 76,511 failed | 18,300 to 21,900 publishes and 105,000 to 130,000 reads a second within the limits |
| clients that wait instead | none failed; the limits held after 3 s | | 19,800 to 22,000 and 97,000 to 132,000 |
| also larger windows, shedding only after 3 s, and a graded hold-off | none failed; the limits held after 1 s | the same | 18,900 to 22,700 and 159,500 to 160,000; normal after 1 s |

Each cell is one run. The first row was the test's first finding: an election's backlog of 0.7 s was treated as an overload, although it drains in under a second.
An overload of 8 s, longer than the proxies' queues hold, fell to 14,800 publishes and 118,800 reads a second within the limits, and all was normal 2 s after it.
All clients share one process here, and so its bound on shed operations.
The publishes' ceiling is the model's 50 µs for an entry. On that first build, a quarter of the proxies killed, a silent follower and a silent rack failed
nothing, and exactly the rack's 40 servers were marked down. Killing all proxies failed 5,964 publishes and 41,418 reads, for the same cause, without a collapse.
On the last build it failed none, and the limits held after 1 s, so **in this model the rest of the remedy suffices without standalone proxies,** once the clients are connected.

| packets a second, in and out | v0.3.0 | with 16 proxies |
| --- | --- | --- |
| the idle leader | 11,950 | 926 |
| the leader; a follower at the target's load | 46,800; 26,000 | 20,600; 10,000 |
| the busiest replica after the kill | 99,000, which is saturation | 23,000 |
| the same at four times the load | | 16,900 |

## Cost

380 CPU seconds and 10 GB. At first one timer closed each reader, and the runtime's `timers.adjust`, which scans a bubble's whole heap, took 14% of a run.
With one timer for each 10 ms it takes 3%. The rest of the profile is flat. All goroutines must block before the clock advances, so a run uses only one or two cores.

## Blocks, partitions and restarts

The network later got TCP's backoff and timeouts, the time of handshakes, and hosts that reboot. With `-blocks`, and in two new tests, each operation also moves 512 bytes through the production block path.
That costs about 12 CPU minutes at full size, so CI runs those two at a twentieth. The main test requires the limits after 2 s instead of 3, and starts at a quarter of the load.
One timer that consensus reset every round made the runtime scan the whole heap again, for 9% of the CPU time. It is now created anew.

| at full size, 33 proxies, one run each | failed | within the limits |
| --- | --- | --- |
| 10,000 clients start at once, without a list of proxies | 0 | from second 1 |
| a follower is silent | 0 | throughout |
| a tenth of the servers and proxies is silent for 7 s, with blocks | 0 | from second 1, and throughout its return |
| every node is without power for 7 s, with blocks | 96,400 reads that their client did not start; no publish | from 6 s after the restart. One or two clients were still stuck 5 s later, for an unknown reason |

What reaches the five replicas each second, with the timers of the runs on VMs:

| requests | no load | the target's load | grows with |
| --- | --- | --- | --- |
| `Lookup`; `Commit` | 0 | 46,200; 6,000 | the load |
| `RenewLease` | 1,000 | 1,000 | clients, over a `lease_ttl` of 30 s |
| `Watch`, at followers | 390 | 430 | servers. Real ones have a second watch, and made 910 |
| `SendKeepaliveSummary`; `AwaitCredits` | 132; 67 | 132; 79 | proxies |
| `SendServerHeartbeat` | under 20 | up to 200, and 400 to 540 at a start or a rack's loss | nothing above 100 servers |
| `GetWritablePartitions` | 0 | 0, and 313 in the 5 s after a rack's loss | clients whose put has failed |
| routes, settings, GC polls | under 20 | under 20 | |

**Nothing more was pushed.** Settings and writable partitions already come with each renewal, and routes with each walk, so a push would remove under 1% of the requests. Renewals must reach the log, and now
[share packets](packet-budget.md). The servers' watches stay at followers because they must not trust a proxy with revocations. On VMs, the servers also sent 120 `ListClosedTransactions` and 80 `ListRevocations` a second, which this model lacks.

| failure of the test itself | cause |
| --- | --- |
| After a power loss, 1.7% of the clients never recovered | The model had no timeout for a handshake whose *response* was lost |
| Every start timed out, after an unrelated change | With 3 partitions for each store, those of a growing cluster counted as enough, and whether it left its bootstrap depended on the order of registration |
