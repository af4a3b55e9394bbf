# How near repair comes to the limit of the disks

**Problem.** Repair had been measured only onto one disk ([pipelined-repair.md](pipelined-repair.md)). What matters to an operator is the time from the loss of a
machine until every block has three copies. Measured that way, it took two to four times as long as the disks need.

## The limit

A modelled disk seeks in 10 ms and transfers 100 MB/s, so 4 MiB take 42 ms. The blocks of a partition lie among those of 31 others, so reading one takes a
seek and a transfer. Writing could be sequential, and the limit allows it no seek. A partition goes to one disk. For *B* blocks in *P* partitions and *N* surviving disks:

    limit = max(B x 94 ms / N, B / P x ceil(P / N) x 42 ms)

The first term decides in a small cluster, where every disk both reads and writes. The second decides from about 2.2 disks for each lost partition. The studio is there:
a machine has 384 partitions of about 520 GB on 7,200 disks, so its limit is 87 minutes. The network is not modelled.

## What was in the way

`go test -tags measurements ./test/harddisk -run RepairTime -v -args -servers N -partition-mib M -cycle-interval 2h`, in virtual time, without clients. The lost server is the
first that registered, which is the worst one. The figures are the limit over the time taken, for each run. Each row adds to the one above.

| | 12 servers | 36 servers |
| --- | --- | --- |
| before | 47%, 49% | 26%, 32% |
| destinations with the least repair work | 61%, 62% (64 MiB) | 27%, 35% |
| a source takes the next request when it has answered | 48%, 67% (64 MiB) | 32%, 35% |
| new partitions avoid stores that already share one | 60%, 66% (64 MiB) | 37%, 37% |
| 2 instead of 8 partitions for each store while servers register | 79%, 80%, 82% | 60%, 77%, 78% |
| a repair compares 64 stores instead of 16 | **80%, 80%, 81%** | **80%, 80%, 81%** (256 MiB) |

Partitions have 128 MiB unless noted; smaller ones lose more to the start and the end of the pipeline. Without one change, from the fifth row:

| | 12 servers | 36 servers |
| --- | --- | --- |
| each source supplies a fixed half | 78%, 78%, 80% | 64%, 66%, 79% |
| destinations by load alone | 80%, 80%, 82% | 59%, 71%, 72% |

**Wrong guess:** that the destinations were the bottleneck. The mean disk was busy for 1.1 times the limit in every run, and the busiest was a *source*. Choosing the
emptiest stores for each new partition had chosen the same three again and again: one server shared 21 of its 32 partitions with two others, and none with five. The
partitions that were created when only three servers had registered did the rest. Wider spread has a cost: more sets of three disks hold a common partition, so three
simultaneous losses are likelier to lose something, and lose less. In a large cluster the 16 random candidates had already spread them.

With 150 servers and 8 partitions of 512 MiB on each (`-replicas-per-store 8`), which is the studio's ratio of lost partitions to disks, runs gave 78% twice before, and 66%, 82% and 83% after. The 66% had a disk that
was busy for 7.8 s of a limit of 5.4 s; its cause was not examined. At 7,200 stores that are 95% full, only the planner was run: 42 and 50 of the 384 destinations had also been sources, which
gives a disk 1.6 times the work, and now none is. An idle planning pass takes 35 ms as before.

## What stands in the way

A write of 16 MiB takes two seeks, and new segments and the index take more, so the mean disk is busy for 1.07 to 1.13 times the limit. Larger writes would hold a disk
for longer than a read may wait. Beside clients, repair gets what they leave, and at least a tenth of a disk's time.

A cluster whose servers joined one at a time, seconds apart, gets its partitions by moves, which do not avoid shared stores. Existing partitions are not spread again.

## The run of 66%

It was no accident: three new runs gave 67%, 68% and 67%. The routes showed why. The first two partitions were created when three servers had registered, so both had the same members, and the loss of one left two
disks to supply two whole partitions, and often part of a third. While servers register there is now one replica for each store, which is a single partition for the first three. Seven runs then gave 81% to 83%.

**Wrong guess:** that a source with three partitions was given too much, and should supply one block of four (fe4fec4d). With `-shared-partitions 3` both versions gave 83% to 84%, because a source that answers late already takes
less. On 12 servers the rule cost three points.

## Idle disks in a small cluster

On 12 servers a disk had work for 9.6 s and the repair took 11 s. Each store had one step in flight, and waited for sources that were writing.

| | 12 servers | 36 servers |
| --- | --- | --- |
| one step at a time | 79% to 82% (4 runs) | 78% to 81% (4) |
| a third buffer for writes, on 18 TiB disks, where one step gave 77% to 83% | 79% to 83% (3) | |
| **two steps at a time, of different partitions** (kept) | 83% to 86% (5) | 78% to 79% (3) |
| also two of the same partition | 85%, 86% | 78% to 82% (3) |

The second step is withheld under an operator's limit, and while clients put over 100 blocks a second. Its first version took the rate of puts since the other step's end, saw none, and so never yielded; its test found that.

36 servers are the worst size for this limit, which assumes that work divides evenly. 32 of the 35 disks each write one whole partition, and most also supply two halves, which is 6.5 s against the limit's 5.5.

## Beside clients

`-run BesideClients -servers 36 -replicas-per-store 8 -partition-mib 512 -disk-tib 18 -duration 12s -file-mib 128`, with one step at a time. Eight partitions on 35 disks are the studio's case, in which each destination decides.
No request failed.

| publishes/s | clients' share of the disks' time | repair, of the limit without clients | of the limit over the time that clients leave | publish; read p99, ms |
| --- | --- | --- | --- | --- |
| 14.5 | 22% | 80%, 75% | 102%, 96% | 330 to 428; 107 to 164 |
| 31 | 50% | 49%, 58% | 97%, 116% | 779 to 805; 197 to 200 |

It can exceed 100% because clients prefer other disks than those that are filling. With all 32 partitions on those disks and 22% for clients, partitions of 128 MiB gave 58%, or 74% of what clients leave.
