# 10,000 quiet clients

**Problem.** 50 busy clients reached the target rate on 1,200 servers. 10,000 clients of 0.6 publishes and 4 reads a second got 1,240
publishes/s at a p99 of 62 s (many-machines.md). A quiet client amortizes nothing: almost every read needs a lookup, a route and a handshake.

The figures are from five short runs on VMs whose traffic passes through user-space tunnels, with TLS, 64 KiB blocks and `lease_ttl` 30s.
The least round trip was 2 to 3 ms. Each run had several changes and different machines, so few gains are known by themselves.
A latency is that of the worst load process.

| run | cluster | offered | result |
| --- | --- | --- | --- |
| 1 | 5 x 3 catalog cores; 1,196 servers on 52 cores | `studio`, 1,500/s, 2,500 clients | 35 publishes/s: a collapse |
| 2 | 5 x 8; 200 servers on 40 cores | `studio`, 1,000/s, 1,680 clients | 800/s, p99 39 s: block machines saturated. No election |
| | | `clone`, 6,000/s, 10,000 clients started at once | 6,009/s, median 6 ms, p99 2.9 s, no error |
| 3 | 5 x 8; 195 servers on 60 cores | `studio`, 1,008/s, 1,680 clients | 1,006/s and 6,738 reads/s, no error. **p99 1.6 s and 763 ms,** with the start and other processes' set-up |
| | | `clone`, 6,000/s, 10,000 leases, leader killed | longest gap 1.1 s. **3% failed,** and the median was 77 ms |
| | | `clone`, 36,000/s | 6,900 to 8,500 commits/s beside 33,000 to 40,000 refusals/s. No election |
| 4 | 5 x 8 | 6,000 clones and 46,000 lookups a second, 10,000 clients | both rates, at 3.9 cores on each replica. Commits: median 12 ms, p99 254 ms. Lookups: 28 ms, **330 ms** |
| 5 | 5 x 8, rare garbage collections | the same | 42,000 lookups/s, p99 5 s |

So the catalog carries the target rate, and the read p99 of 100 ms has not been shown.

## Reads on followers

A follower sends one ReadIndex request for all waiting reads, and answers them once it has applied that index. That took 15 to 25 ms on
average, where the leader's own confirmation took 7 to 9. So clients use followers only when their grant counts 512 leases, or after the
leader has refused a read. A small cluster reads as before. A follower does not know which files are contended, so its clients try a
strict commit before a merge.

- **Wrong: fall back to the leader when two followers fail.** They fail together when the leader is slow. In run 1 one replica, the first
  leader, got 307,000 lookups and refused 275,000. The fallback now waits 3 s unless the followers are unreachable.
- **Wrong: let the library answer followers.** It sends a round of heartbeats for each request. They now join the leader's own batch.
- Request IDs start at the process ID. Otherwise a restarted follower could take the answer to its predecessor's request.

| deliberate mistake | test that failed |
| --- | --- |
| request IDs start at 0 | `TestFollowerIgnoresReadIndexOfItsEarlierProcess` |
| the follower waits for no index | `TestRandomFaults` of the consensus simulation |
| a new leader answers with the commit index that it had at the request | the same |
| the leader sends the awaited commit index only with the next heartbeat | `TestFollowerReadWaitsForNoHeartbeat` |
| the simulated follower answers without catching up | `TestCampaign`, seeds 1 and 2 |

On an 8-core VM shared with other work, 600 clients ran `studio` for 14 s while a follower was paused for 5 s. At 100 publishes/s nothing
failed, and the read p99 was 611 and 155 ms. One run at 200/s, at a load average of 28, reached 129/s with 3,526 failures; we did not find out why.

## Routes

Fetching pages would repeat the store table in each. The whole map is about 6 bytes a partition plus the stores: by arithmetic 1.4 MB for
153,600 partitions. A client downloads it after its eighth route request. In run 3, 18,000 gets a second caused no route request.

## Connections

| handshake (`BenchmarkConnect`, both ends, median of three, an 8-core VM shared with other work) | CPU |
| --- | --- |
| X25519 with ML-KEM | 1.44 ms |
| X25519, chosen | 1.10 ms |
| P-256 | 1.11 ms |
| P-256, resumed | 0.75 ms |

This gives up the post-quantum key exchange. Resumption was not adopted. With a ticket key for the whole cluster, any block server could
forge any identity. With a key for each server it helps only from the second visit, and costs another packet.

- A get prefers a member that is already connected. With a share f of the servers connected, (1-f)³ of the gets need a handshake instead of
  1-f. At f = 0.36, run 3 measured 3,700 handshakes for 21,400 requests a second: 17%, where 64% is expected without.
- A quiet client keeps its partition for 16 puts. Preferring connected servers would starve a new one, which nobody reads.
- The end of the handshake, the hello and the first request share one write, and a reset closes the connection.
- The idle timeout is 60 s, which by arithmetic gives f = 0.37 on 1,200 servers. Five minutes would nearly end handshakes, at 8.5 million
  connections. A replica held about 35 KB for each.
- Growing the goroutine's stack before the handshake gained nothing measurable.

## Overload

The catalog admits, for each method, as many requests as it lately finished in 200 ms. A refusal costs nearly as much as a lookup, because
the network dominates both, so the clients' retry budget matters more than the limit. In run 5, retries from 50 ms on turned 46,000 lookups
into 100,000 requests a second. The delays are now 0.1, 0.4 and 1.6 s. That has not been run on many machines, nor has retrying an unknown outcome
beyond the budget, whose lack caused some of the failures of run 3.

In run 1, the start of 2,500 clients stalled the leader for a second, and each election brought more handshakes. Servers now accept 250
connections a second for each core, and clients probe and retry more slowly the more of them there are.

The leader took its own load for a slow link, because a busy Go runtime fires timers on time and polls sockets late. It now measures that
delay through a pipe. Run 3 still had one transfer, 1.8 s after a leader was killed, so a failed leader's successor now stays for 5 s.

In run 2, two of ten block machines were saturated: a put on one took 5.5 s on average, and 0.4 s on two others. Each client had to find that out
itself. Heartbeats now report put latency, and the leader samples slow stores less. Run 3 had more cores and no such machine, so the gain is unknown.

Encoding the 256 partitions of each grant took about 13% of the leader's CPU time. With 1,024 leases or more, a grant has 32.

## Rare garbage collections lost

In run 4 a follower collected every 2 s, and the 3 to 9% of lookups that took over 50 ms fit that. Commit 3386010 gave a replica with many
connections 2 GiB of headroom. Run 5 was far worse: the leader's mean commit took 52 ms instead of 7.5, without one collection. We suspect the
first use of memory, which is slow on these VMs, but that run also had a higher limit on concurrent reads. The headroom was reverted.

## The full-size run

1,200 servers, 10,044 clients and 688 cores for 17 minutes, which was what remained of our budget. docs/scaling.md has the figures. A rehearsal at
a twelfth of the size was within every limit after 30 s of warm-up, and run 4 above had carried the same number of commits and lookups. Neither predicted the result.

**Filling the cluster failed in part.** 324 processes and 72 `put` commands uploaded at once, at 9 GB/s. 47 processes and 5 of the commands
ended with no partition answering within 30 s. Each client limits only its own work, so nothing bounds the sum.

**`studio` got 3,400 publishes/s, with the catalog's machines half idle.** The followers refused 35% of the lookups.

| observation | figure |
| --- | --- |
| a refused TCP connection to the leader, as a bare round trip | 7 to 54 ms, typically 25; 2 ms when idle |
| a lookup on the leader; on a follower | 117 ms; about 280 ms |
| the leader's applying goroutine | 86% busy at 3,700 commits and 870 renewals a second |
| of that: reads from Pebble; writing the batch | 40%; 24% |

Run 4 had no pins, purges or merges, and its rows fit the cache. Here 280,000 files did not, and renewals and purges cost more than the commits.

We changed the catalog's binary twice while the load ran:

| change | result |
| --- | --- |
| always prefetch, also for renewals and purges, and double the row cache | Reads in the applying goroutine fell from 3.5 to about 0.7 s in 10, and its load to 59-70%. The rate did not rise: 3,500 commits/s, with as many refusals. Kept, for a state that exceeds the row cache |
| admit 8,192 lookups on a follower instead of 2,048 | **Wrong guess:** that the limit mistook network latency for overload. Lookups took 700 ms, and 37% were still refused. The offered load rose by a sixth at the same time. Not kept |

Afterwards we found that the leader answered a follower's ReadIndex only once its own state machine had caught up, which the follower does not need. That
wait came on top of the follower's own, and twice, since a read first waits for the request in flight. It is removed (4c6106a). **Its gain is not measured.**

Not built: several ReadIndex requests in flight, and a combiner that runs elsewhere than on the leader. At 630 merges/s the leader sent 70 MB/s, ten times a
follower's traffic, on the link that every lookup waits for. Leases for reads would remove the round trips, but would make a promise depend on clocks.

**`mix` held the rate from the same 10,044 clients.** Its p99 was within the limits between cycles, and 1.3 s in the 10 s in which each large sweep began.

**Power loss.** The open loop's backlog, 10,000 clients' handshakes, cold caches and the sync of every partition arrived together, and puts timed out for the
rest of the run. `status` also reported 49 unavailable blocks for 70 s after the last server was back, which looked like a loss. On 20 machines, with three of them
restarted late, the same alert appeared and ended with the syncs. The count came from syncs made while the only holder of an unfinished put was down. It is now ignored once
a store of the partition has restarted. The first mark's 3 skipped families did not recur there, and we had not fetched the catalog's log, which has their errors.
Timeouts are the likely cause. A skipped family is only kept longer.

A last run, on 22 machines of 2 cores at 1,000 publishes/s, reproduced them. The mark after the power loss skipped 83 families, the alerts that we kept all said
that a server "is down or did not answer an earlier request", and the full pass after it was clean. That run also shows the slow recovery to be a congestion
collapse. For 90 s, until we ended the load, only 86 to 138 of the 225 nodes counted as up, and the median publish took its whole timeout. The stores grew to
132 GB for 25 GB of live blocks, probably from abandoned uploads and their repair. Many quiet clients need a limit that block servers impose; it is not built.
