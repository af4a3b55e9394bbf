# Credit windows between proxies and replicas

## Problem

A replica must stay at its full throughput, and within the latency limits, whatever the clients offer. A window that is too large loses
the latency, and one that is too small loses the throughput.

## How the proxy learns its window

A commit may wait minutes for a file's turn, and only the replica knows that. 3,000 such commits would hold every credit.

| option | result |
| --- | --- |
| A credit expires after a time | Rejected: a stalled replica would get a new window each time |
| An interim frame for each waiting request | Rejected: every network, also the simulated ones, would need it |
| One long poll for each stream, whose window includes the waiting requests | Chosen. It answers about 20 times a second for 8 proxies, and also carries the flush interval |

Reads, small writes and large requests have separate lanes. In one lane, a commit of 10,000 files would cost more than the window and run alone.

## The first policy was wrong

The windows held the throughput of the last second times 30 ms for reads and 100 ms for writes, and at least 256 and 512. That passed
every test in virtual time, where a read took 11 ms.

On a 32-core VM (`scripts/measure_catalog_faults.sh`: 3 replicas and 4 proxies of 2 cores each, 6,000 clients, 3,000 commits and 20,000
reads a second; three alternating runs, lowest to highest) it beat v0.3.0 on latency, and not on throughput:

| | v0.3.0 | first policy |
| --- | --- | --- |
| start: commit p99 | 58 to 60 s | 108 to 129 ms |
| steady: commit p99; read p99 | 156 ms to 42 s; 88 to 294 ms | 29 to 48 ms; 21 to 35 ms |
| five times the load: commits/s served; of those in time | 9,200 to 10,300; 2,300 to 9,100 | **5,500 to 6,900;** 4,700 to 5,800 |
| five times the load: reads/s in time | 400 to 7,700 | 10,000 to 12,300 |
| 8 s after the leader is killed: commit p99; failed operations | 16 to 18 s; 12,000 to 52,000 | 1.1 to 1.5 s; **1,900 to 22,500** |

On 160 cores (5 replicas, 8 proxies, 10,000 clients, one run) it missed every limit while the replicas were half idle: a read p99 of 4 s at the
target, and only 6,100 commits and 36,000 reads a second at four times that. Four causes:

1. **Little's law bounds the latency only if the load causes it.** A lookup took 14 to 21 ms in the follower for its read barrier, and 6 to 8 ms
   in the network. A window of 30 ms left no headroom, and each stall lowered the throughput, hence the window, hence the throughput.
   The windows are now 4,096 and 2,048 until the latency *inside* the replica has exceeded its target for three periods.
2. **A backlog was taken for an overload.** The proxy shed after 500 ms, an election takes 600, and each shed request made its client hold
   back others. It now sheds after 3 s. The newest request goes first anyway, so the longer queue costs new requests nothing.
   With the clients' own change, a killed leader failed 0 operations in the full-size simulation instead of 35,686.
3. **A follower that waited for the leader was taken for a paused one.** After 60 ms of silence the proxy cancelled and resent its whole window, and
   avoided that follower for 10 s. It now pings first, and the first exclusion lasts 2 s. This cause is inferred from the code, and has no measurement of its own.
4. **50 µs for each stream batches nothing when a follower has two.** Flushes now also wait an eighth of the latency, up to 1 ms. A bound by
   concurrency or by rate would have slowed a closed loop on a fast network several times. A follower's packets fell from 10,100 to 6,300 a second in the simulation.

With these changes, three runs of the script with phases of 5 s, not alternated with the others, served 13,500 to 14,900 commits and 47,000 to 69,000
reads a second at five times the load. A killed leader or a paused proxy failed nothing. Only 7,600 to 13,100 reads a second were in time under that
overload, fewer than the nominal 20,000, and the steady p99 was 51 to 70 ms for commits. `catalog_start_backlog_outlasts_load.sh` had a slowest
operation of 217 to 291 ms instead of 40 s.

## One follower is not enough

A second run on VMs (16 proxies) failed nothing in any fault, and still missed the latency limits. A lookup's time follows the follower's apply lag:
9 to 15 ms on a quiet host, 30 to 41 ms on one with stolen CPU time, and 400 to 550 ms during an overload, while the leader answered in 5 to 7 ms. A slow
follower is never silent, so its proxies stayed.

| option | result |
| --- | --- |
| Move all reads to the fastest follower | Rejected: every proxy would choose the same one |
| Spread every read over all followers | Rejected: four times the streams, for no gain while they are equal |
| Stay while the follower is within 1.5 times the best plus 10 ms, and otherwise choose at random by the inverse cube of the latency | Chosen |

In virtual time, with one or both followers at 400 ms for 2 s, under an eighth of those seconds' reads are late. A read at another replica first had a timeout of 200 ms,
which duplicated reads during a stall of the leader.

## Commits do not go first

A commit is a later step of an admitted operation, and such steps go first and in order. But every commit is one, so under overload all would be
late. At a proxy they are ordinary requests. A shed one is sent again until its deadline, and holds back its client's new operations, which is what
couples the read lane to the write lane.

Its retries first competed equally. In virtual time, with a leader of 2,500 commits a second offered 10,000, 76 to 78% of its capacity went to commits
that were in time. With the retries behind new commits, it is all of it.

## What stands in the way

A request costs a proxy's host about 3 packets on the client's side, which nothing can share. With the tunnel's own, the test VMs counted 168,000
segments a second on a proxy at four times the load, above their limit. That load needs at least 16 proxies there.
