# Placement policy

**Problem.** With 1,200 machines of 12 disks, stores must fill within 5% of each other, an added machine must receive about its
share, and the result must not depend on the order in which servers register. A cluster of six must be usable in about a second.

## One measure of load

Balancing by used bytes has two faults: it is zero in a new cluster, and it lags behind a move until the source has reclaimed the
space. Balancing by partition count ignores size. The policy uses the sum of a store's partition sizes, each increased by a
constant (together 10% of capacity), over its capacity. A move changes this at once, and an empty cluster balances by count.
The two simpler measures were rejected by argument and not built.

## Tolerance

`BenchmarkLifecycleOf1200Machines` runs the production policy on generated metadata: machines register rack by rack over 120
controller passes, the cluster is filled to 80% and rebalanced, and one machine is added.

| tolerance | fullest minus emptiest store | bytes moved, over the new machine's share |
| --- | --- | --- |
| 3% (first guess) | 3.4% | 1.19 |
| 3.5% (chosen) | 3.7% | 1.00 |
| 4% | 4.1% | 0.99 |

A partition is then about 2.8% of a store's load. The likely cause of the excess at 3% is that a store that gave one away became
a destination itself. Weighting uploads by free space is not enough alone: before rebalancing the spread was 13%, part of which
is sampling noise, because the model makes only about 80 uploads per partition.

## When partitions are created

Creating 32 replicas per store as servers register would put the first partitions on the first three machines and the next on
the next three, so that a lost machine would be repaired from two others. Instead, only 8 per store exist until registration has
been quiet for 20 ms per server (at least 500 ms). In the benchmark, stores end with 30 to 33 replicas after 4,854 moves of empty
partitions, 1% of 460,800 replicas. Later, partitions are added only when the mean falls below 24, so an added machine receives
existing data and no empty partitions.

A new cluster is not healthy until all its partitions exist, because a client keeps its sample until the next renewal. With
3 catalog replicas and 6 block servers on an 8-core VM shared with other work, `dev up` took 1.24 s and ended healthy (one run).

## Cost on the leader

`BenchmarkLeaderOf1200Machines` (153,600 partitions; the same VM at a load average of 10, so the times are high and noisy;
without Raft and the network):

| work | time | rate | share of a core, computed |
| --- | --- | --- | --- |
| heartbeat with 16 reports | 40 µs | 2,400/s | 10% |
| sample and encode 256 routes | 0.5 ms | 33/s, if 10,000 leases renew every 5 min | 2% |
| controller pass | 430 to 460 ms elapsed, 240 ms of CPU | followed by a 750 ms pause | 20 to 40% |

Reporting every replica in every heartbeat would be 900,000 reports a second, so reports are deltas. The first controller held
the mutex for the whole pass, which blocked heartbeats. Now only the snapshot is built under it. That took 337 ms while it followed
pointers to every report, and takes 97 ms with the result cached in each partition's entry. The pass still scans the whole map.

## Rebalancing chased garbage

Eight fault runs and a 100-server run on one overloaded 32-core VM showed what the static model could not. With a slow disk, sweeps
fell several cycles behind and store loads fluctuated by more than the tolerance. The controller moved about three partitions a
second for minutes. Each move copied garbage, took space on two stores and made the new replica miss a sweep, which widened the
fluctuation: four runs never became healthy under load. No answer was wrong.

Waiting until an imbalance persists would not help, because some pair of stores is always out of tolerance. Instead a store keeps its
direction: reversing its last move within 24 hours needs five times the tolerance (`TestOnlyALargeImbalanceReversesARecentMove`).

## A short outage during a removal lost the server's stores

Found by reading: the controller declared the stores of a removed server lost whenever it was down, so three missed heartbeats during
the drain took its copies off the map. Now that happens only if it has sent no heartbeat since the removal, has been down for
`repair_delay`, or holds no partition (`TestServerThatStopsDuringRemovalIsLostOnlyAfterRepairDelay`).

Checking liveness at the removal would miss a server that was killed less than 1.5 s before. The cost of waiting for a heartbeat is
that a server that stops within one heartbeat interval after the command counts as already stopped. The flag is in the leader's memory,
so no log entry changes its meaning, and a new leader waits for `repair_delay`.

## Needless copies on 1,200 servers

That run moved 850 partitions while it filled, and copied 128 GB after an outage that needed 57 (many-machines.md).

**The fill.** `TestFastFillMovesFewPartitions` models it: 50 clients write 4% of the capacity between two samples of the writable
partitions, so a store's share is noisy, and rebalancing followed the noise. Weighting by free space barely corrects a store that is 3%
too full. We tried two changes:

| | moves | final spread |
| --- | --- | --- |
| neither | 1,564 | 4.5% |
| the tolerance grows while the cluster's fill changes | 365 | 4.7% |
| upload weights fall steeply with a store's excess fill | 1,280 | 4.0% |
| both (chosen) | 20 | 3.6% |

At 600 TB a day in 80 PB, the first adds about 0.25% to the tolerance.

**The outage.** `BenchmarkOutage` in test/scale runs 40 servers of 96 MiB, stops two with SIGSTOP for twice `repair_delay`, and deletes
half of the data. About 63 MB must be copied. Each row is one run on an 8-core VM shared with other work, and includes the rows above.

| change | copied in the fill, MB | copied after it, MB |
| --- | --- | --- |
| none | 53 | 167 |
| the two above, and a returned store takes its partitions back even if the repair has finished | 7 | 113 |
| rebalancing sends nothing to a store that still has former memberships | 13 | 90 |
| a partition's size is that of its smallest complete member (not kept) | 6 | 79 |
| instead, that of its largest member that is up, and it does not move while its members differ by 20% | 5 | 77 |

The main cause was that a returned store dropped all its copies, and rebalancing then filled it again. The smallest member was a wrong
guess: the first store to sweep looks empty before the cluster's fill has changed, and that run ended with fills from 23% to 34%.
The 14 MB that remain are rebalancing, mostly after the deletion, which leaves stores this small uneven.
