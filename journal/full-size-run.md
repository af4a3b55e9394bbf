# The second full-size run

**The question,** written before any cluster was started: do the new catalog and admission hold `studio` at 6,000 publishes/s from
10,000 clients on 1,200 servers, and recover within 60 s of a power loss under that load? One VM cannot answer it. It has neither the
cores nor the round trips that broke the first run (many-clients.md), and its processes share one page cache. We can afford the run once.

## Design

| the first run's problem | now |
| --- | --- |
| Only 3 of 10 stores were on the volume that loses unsynced writes, which has 8 GiB | 200 machines of 2 cores and 6 stores, which is what 1 TB and its garbage need there |
| 47 processes missed the fixed start time or failed while filling | Processes wait at a rate of 0, and `prepare` can be repeated |
| Another rate needed new processes, and so new files | `bench --rate-file`. The same clients run from the warm-up to the peak |
| The catalog's logs were not fetched | One archive per host, and the report fails if one is missing |
| Latency logs of 46,000 lines a second | Each host reduces them to histograms by scheduled second, whose bucket edges include the limits |
| A rehearsal with a twelfth of the clients predicted nothing | It keeps all 10,000, each at a tenth of the rate, so a block server sees the full run's connections and handshakes. `bench catalog` adds the other 90% of the catalog's requests |

The ramp follows the power loss, because an open loop's backlog after the peak would spoil the time of recovery. `farm` reads 32 MiB:
250 clients share a machine of 32 GiB, and each may read 128 MiB ahead.

The rehearsal cannot show 90% of the merges, heartbeats and marking, a route table ten times as large, or tunnels between 245 machines.

## The rehearsal failed

Commit 4f34ffc on 144 cores for 8 minutes: 5 catalog machines of 8 cores, 20 of 2 cores with 6 servers each, 4 load machines of 8 cores
with 9,000 `studio` clients at 600 publishes/s, and 4 with 1,020 `catalog` clients at 5,400. The plan's overrides were `process_count=15
clients_per_process=150 catalog_clients_per_process=17 studio_file_size=256MiB throughput_concurrency_per_process=9`. Traffic passed through
user-space tunnels, with a least round trip of 3 ms. It ran once. The ramp, `check` and `farm` have run only on one machine.

| step | result |
| --- | --- |
| `mix`, closed loop | 1,343 publishes/s, 67 per machine, at two thirds of the block machines' CPU |
| fill | 1.5 GB/s of replicas; no process failed |
| `catalog`, first 110 s | **about 700 commits/s,** and most calls failed |
| `catalog`, later | 5,411 commits/s at a p99 of 280 ms, and 36,001 lookups/s at **250 ms;** no failure. 150 ms for 6 s without `studio` |
| `studio` | **12 publishes/s** after 100 s, and no recovery in 3 minutes |
| power loss on all servers, under `catalog` alone | commits after about 7 s, and new lookups under 1 s after about 16. The restart markers survived by mistake, so no replica verified its disk; `boot` now removes them |

### The catalog's collapse is unexplained

Our mistake began it: each host started its load when its own files existed, while other commits of 1,000 files still queued for seconds.
But it lasted 100 s longer than that queue, and 50 s longer than most of the fill. The leader used 4 cores and a follower about 1; later, 6,300
commits/s took 2.2. Commits, renewals and heartbeats took about 1 s on the leader. Followers lost it three times, with no election. We have no
profile of that time, so **run `profile` at the first sign of trouble.** The leader retransmitted up to 1,700 segments a second during the
fill, so its host may have been contended too.

Two attempts on 8 cores did not reproduce it: the same 60 processes at a sixth of the rate, and a pause of all replicas for 12 s at 720 commits/s.
The second showed something else. The backlog drained at only 1.15 times the offered rate with the replicas at half a core each, and about
a tenth of all calls failed. That fits the retry budget, in which ten successes pay for one refused request's retry.

### `studio` collapsed on handshakes

| seconds of load | handshakes/s | gets/s | puts/s | refused/s | block machines' cores, of 40 |
| --- | --- | --- | --- | --- | --- |
| 20 | 8,800 | 15,800 | 2,800 | 130 | 31 |
| 40 | 9,300 | 17,800 | 6,300 | 2,500 | 33 |

1. A cold client reads tree nodes before each block, so 4,000 reads a second took four times as many gets, and nearly half of all requests
   needed a handshake. The load machine that we examined was at 7.2 of 8 cores within 10 s, before there were many refusals.
2. Servers then refused puts. A refusal comes after the handshake, and the retry goes to another partition, so to new connections.
3. In the end clients dialed 15,000 times a second, servers accepted about 6,000, and each load machine had 160,000 sockets and a tunnel
   process at 92% of a core. Handshakes took 28% of the servers' CPU time, and Go's collector 24%.
4. No GC cycle ended for 200 s, and the stores grew from 1.7 to over 4 million rows and were full. We infer that these are the copies that
   failed puts left on the other members. After the power loss, repair counted 2.3 million blocks as under-replicated, and copied until no space was left.

| change | outcome |
| --- | --- |
| The check for a changed local address opened a socket for every silent connection each second: 9% of a load machine | Bounded to two a second. It amplified the overload and did not cause it; the gain is not measured |
| More room under the memory limit for goroutine stacks | 4 collections instead of 7 in 18 s with 4,000 to 6,000 connections, at the same CPU time, on an overloaded machine. Not kept |
| Slower unpaid retries when there are many clients | Not built: the surplus rows suggest about 5 tries per publish, which the initial budget alone pays |

This collapse has no small reproduction. Next to try: no hedge or rewrite beyond the budget while a connection is still being set up; retrying a
refused put on its own partition; and an accept limit that follows the load, since 250 a second per core is 3,000 for six servers on 2 cores.

The rehearsal is harsher than the full run in one way: a client at a tenth of the rate stays cold ten times as long. The first seconds are
alike, and a power loss also drops every connection. So the planned 760 cores are probably too few. With block and load cores doubled, the run
needs about 1,480 cores for 27 minutes, or 670 core-hours. It should not start before a rehearsal passes, with a gradual warm-up.
