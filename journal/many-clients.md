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
