# One put protocol: reserve, forward, cancel

**Problem.** A client sent three copies over its own link, learned of a refusal only after the payload, and could not cancel.
Timeouts were constants, so a `put` on 100 Mbit/s failed. Every refusal counted as a failure of the server.

## Design

| question | chosen | rejected, by reasoning |
| --- | --- | --- |
| Who answers a forwarded put | Each member, to the client's own `PutBlocks`. Only bytes travel between servers, so R5, lease tokens, revocation, upload limits and straggler detection are unchanged | One answer from the forwarder ([replication-topology.md](replication-topology.md)), which hides the slow member |
| Push or pull | Push, into memory that the receiver's disk has admitted | Pull: the forwarder would copy the payload, or hold it for a peer |
| Where a server may connect | To an address that its owner signed with the lease token key | The cluster map, which needs a lookup and can lag |
| When to forward | From 512 KiB, always. Fan-out takes 3S/client; forwarding S/client + 2S/server, which is no more unless the server's link is slower | Estimating the link |
| Cancellation | A one-way frame with an unused method ID, which v0.1.0 refuses harmlessly | A new frame kind, at which v0.1.0 closes the connection |
| Timeouts | They exclude the time in which payloads move on the connection | "No byte for N seconds": a server's healthy disks would keep a request to a hung one alive |
| Unused reservations | They leave the disk's queue after 1 s | Holding them: 32 slow clients would fill a disk's queue while it idles |

## Measurements

Virtual time, production clients and servers. Four disks of 10 MB/s allow 25.4 puts/s of 512 KiB. The timeout is 3 s.

| admission | offered | succeeded within 3 s |
| --- | --- | --- |
| a fixed limit of 1 s on the expected delay (on disks that charged per write, peak 30/s) | 2 and 10 times, 32 clients | 69% and 37% |
| a limit that falls with the time left | 2 and 10 times, 32 and 2,000 clients | 24.8/s, 98% |

The wrong guess was that retrying until the timeout is harmless: puts were admitted with too little time left, and their copies
were written for nothing. The rows differ in the disk too. On disks that charge 200 ms for each write of any length, the second rule
reached only 68% and 58% of a closed loop of 12, probably because a short queue makes smaller groups.

Real processes with TLS, six servers, 4 MiB blocks, one run each on an 8-core VM at a load average near 100:

| client's link (tbf) | file | sent | time |
| --- | --- | --- | --- |
| 10 Mbit/s, a queue of 50 ms | 48 MiB | 1.010 times | 41.1 s, 98% of the link |
| 1 Gbit/s | 400 MiB | 1.003 times | 11.6 s, 29% of the link; the machine had no idle CPU |

In virtual time with instant disks, puts fill 1 Gbit/s, 10 Mbit/s and 320 kbit/s to within 5%. On modelled hard disks, calling
`Upload.Put` directly, one run each:

| disks, link | in flight | MB/s |
| --- | --- | --- |
| 6, 1 Gbit/s; 384 and 896 MiB | 4 batches of 16 MiB, as a writer has | 103; 108 |
| 36, 10 Gbit/s | the same | 316 |
| | 8 of 16 MiB | 443 |
| | 16 and 24 of 4 MiB | 407; 459 |

A batch of 16 MiB takes 228 ms, so 500 MB/s needs seven in flight that share no disk. Through the library (`TestPutRate`):

| in flight | choice of partition | MB/s |
| --- | --- | --- |
| 4 of 16 MiB | least overlap with the last 7 batches, of 8 draws | 255 |
| 8 of 16 MiB | the same, of 32 and 128 draws | 406; 418 |
| 9 of 16 MiB | least backlog of the slowest member, of 64 draws | 525; 530 |
| 12 of 8 MiB after the first 32 MiB (chosen) | the same | 546; 567 |

The last needs 48 MiB less, but spreads a file of 100 MB to 2 GB over up to twice as many partitions, so a lost one damages more files.
`cowstore put` on real processes, on a 32-core VM beside other tests, took 150 MiB. It reached 367, 388 and 454 MB/s over 10 Gbit/s, which misses
the target, and 91%, 91% and 82% of 1 Gbit/s. Four patches of 100 bytes over 1 Gbit/s took 60 to 80 ms.

### Reaching 800 MB/s

A batch spends 7 ms on the link and about 130 on its disks, so the rate is the memory in flight over that time. One file of 2 GiB, one run each:

| MB/s | 6 disks | 36 | 120 |
| --- | --- | --- | --- |
| 12 batches of 8 MiB | 145 | 559 | 647 |
| 18 of 8 MiB | | 657 | 898 |
| 24 of 4 MiB after the first 32 MiB | 145 | 597 | 923 |
| 24 of 4 MiB after the first 256 MiB (chosen) | | 637 | 872 |

More memory would take a command from 150 to 200 of its 256 MiB. The chosen row leaves files of up to 256 MiB in as few partitions as before. 36 disks cannot
reach the target: with two seeks for each batch, three copies allow about 800 MB/s if no disk is ever idle.

## The client's queue

`studio` on six modelled hard disks for 8 s, with 32 clients and a timeout of 3 s for each request. The disks were always busy, and
a second user's 0.8 publishes/s all succeeded.

| offered publishes/s | order of the limiter's queue | publishes/s | p50, p99 |
| --- | --- | --- | --- |
| 20 | FIFO | 8.5 | 1.2 s, 4.6 s |
| 100 | FIFO | 7.0 | 3.3 s, 10.1 s |
| 100 | newest first while operations time out (chosen) | 7.4 | 1.5 s, 7.2 s |

Throughput holds, but many successes are late, because an operation makes several requests, each with its own timeout.

**Still weak.** A small put that one member refuses may be written by the other two. Cancelling a payload in mid-frame closes its
connection. A forwarder that pauses after its reservation costs 1 s, against 20 ms for another member.

**Abandoned copies.** In one simulated seed, a client reached only one member of its partitions while the catalog kept offering them. Its retries
left 3,811 copies there in an hour, and the store filled. After a failed round, a small put is now reserved too, so its payload goes out only once
all three members answer. In a 2-minute outage, one put left 88 abandoned blocks before, and at most 1 now.

## A rewrite on slow links

`TestLargePutsSendOneCopyAndFillTheLink` sent up to four blocks twice in 5 of 12 runs. The members that get the payload from the forwarder
were timed by their own idle connections. Once a payload took longer than the cap on the straggler delay, they counted as stragglers at the
moment of the forwarder's answer. They are now timed by the forwarder's connection: 0 of 30 runs fail.

A later seed sent 39,000 puts in ten minutes, because two members could not learn a new generation. A reservation now checks the route too.

## Waiting for memory

On a 32-core VM, the p99 of `put` with 8 workers rose from 1.1 s in v0.1.0 to 2.4 s. The wrong guess was that first puts accept less
delay. They offer 256 MiB to each store, which refused above 128, and backoff gave the oldest puts the fewest tries. In virtual time:

| design | MB/s | p99, s |
| --- | --- | --- |
| refuse above 128 MiB | 489 | 2.3 |
| no limit on memory | 592 | 1.1 |
| a limit that rises with the put's age | 501 to 634 | 1.5 to 2.0 |
| reservations wait for memory in order (chosen) | 619 to 636 | 1.2 to 1.3 |

Three alternating runs on a 32-core VM:

| workload | v0.1.0: MB/s | p99, s | now: MB/s | p99, s |
| --- | --- | --- | --- | --- |
| `publish`, 2 s | 692; 830; 883 | 0.56; 0.45; 0.46 | 899; 924; 913 | 0.39; 0.41; 0.45 |
| `put`, 2 s, right after it | 617; 544; 626 | 1.1; 1.8; 1.3 | **500; 481; 487** | **1.9; 2.1; 2.0** |
| `put`, 5 s, on a new cluster | 283; 531; 567 | 4.3; 3.7; 3.2 | 327; 581; 532 | 4.0; 2.9; 2.9 |

In the last row both versions slow to a fifth after about 38 puts, or 7.6 GB on the disk (sooner in the first pair), so the VM's disk probably
has a burst limit. A faster `publish` would use more of it, which could explain the second row. That was not confirmed.
