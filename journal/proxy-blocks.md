# Block requests through proxies

**Problem.** A quiet client's cold read took 11 round trips and its publish 12. At [full size](full-size-baseline.md), 46% of the block requests needed a
handshake, which costs 938 µs of CPU time against 27 for a request, and two thirds fetched tree nodes.

| `studio` at 64 KiB, on a shared 32-core VM | v0.3.0 | with 2 proxies |
| --- | --- | --- |
| sockets of a client with 0.3 publishes/s, on 60 block servers | 37 | 2 |
| gets at the block servers for each block read, with 1,000 quiet clients | 4.2 | 1.64 |
| calls of a typical read; of a typical publish | | 2; 4 |

**Busy clients lose 8% at 64 KiB.** These are the publishes/s of `studio` with 6 servers and 16 clients, on tmpfs and 10 cores of a quiet 32-core VM, in three alternating runs of 6 s.
The ranges overlap, but runs on a busy VM agree in direction.

| blocks | v0.3.0 | with 2 proxies | without |
| --- | --- | --- | --- |
| 64 KiB | 1,122; 1,515; 1,403 | 1,219; 1,284; 1,288 | 1,365; 1,370; 1,484 |
| 4 MiB | 58; 99; 100 | 81; 97; 103 | |

Their blocks go directly after the first 8 MiB. Their lookups and commits do not, and the proxies take 0.5 ms of CPU time for each publish, of 7.5 in all. Letting a busy
client call the replicas would regain that, and give up the bound on their load.

With `direct_transfer_size=8KiB`, a read takes 3 calls. At 60 publishes/s from 200 clients, pausing and killing block servers raised no second's p99 above 40 ms. A paused proxy cost 1.1 s, and
the loss of the other 3.6 s. No operation failed.

## Decisions

**The walk is a prefetch.** It fills the client's node cache and table of loads, and the ordinary read then finds everything there. A node is cached under the
pointer that it matches, so a wrong one is never found, and the data's ranges come from the client's own leaves. Whatever is missing is loaded
singly. So the walk has no error handling of its own, apart from shedding. Making it the only path would have needed a second implementation of lost blocks.

**The proxy runs the client's code,** for one round. Backoff stays with the client, or both would multiply. A download is shared among users, which is safe because the
key is the capability, and because a denial sends the client to the servers itself.

**The client still chooses the partition of a put,** because the block IDs and so the tree contain it. The proxy detects a slow member, but only the client knows whether
another partition is better. Streaming each member's result would triple the responses, so the request has two bit masks instead. Rejected: pushing the servers' health to
10,000 clients. A put that names a suspect costs one round trip and its upload to the proxy.

**A put's addresses are checked** against the proxy's routes. Otherwise any user could make it connect anywhere.

**A client is busy by its bytes,** and not by the cluster's size, which it does not know. The threshold is 128 requests/s. Only successes count: a client that offers five times its
load is shed, and must not escape to the block servers. Data above `direct_transfer_size` does not count, or every client with 4 MiB blocks would load its nodes directly.

**512 KiB** is where the hop costs about one handshake, by interpolation between 190 µs at 64 KiB and 6.6 ms at 4 MiB.

**A proxy that reaches the catalog but no block server** passes its probes. In the first version every request would have waited for two timeouts of 8 s. Going directly after
any failure would instead send all clients to the servers when those return from an outage. So it takes two direct successes without one through the proxy.

**Admission** is in [retry-policy.md](retry-policy.md). A window sized by latency alone, as for the catalog, would shrink on hard disks, whose cold walks take 30 ms unloaded.

## Cold nodes on hard disks

A read of a patched clone took 3.0 seeks after a restart, although one put had written its root directly after its leaf. A store now looks up the rows
before a node that is not in the page cache, and reads up to 128 KiB of them with it. That gave 2.0, the least, without a change of format. Rejected by reasoning:
writing the root first, which saves the seek only if no other request comes between the two. A path that several puts wrote still takes a seek for each.

## A server follows the path

One put writes a version's root and the changed nodes below it, so a walk asked one server several times in a row. A get of a node now names the slots that the reader
will look up, and the server adds the nodes on their paths that it has in memory. That costs no seek, needs no new method, and a server of v0.3.0 ignores it. The
reader takes only nodes of the same partition: it checks a CRC, which a server could forge for a block that it does not hold.

| gets | before | after |
| --- | --- | --- |
| a cold read of a file of three levels that one put wrote | 4 | 2 |
| a cold patch of four of its leaves | 8 | 1 |
| a publish with its reads, in `studio` with 16 busy clients | 12.9 | 11.2 |

Rejected by reasoning: adding the data too, which is in the leaf's partition only if it was just patched.

## Against v0.3.0, with all of this

[A later entry](request-cost.md) has the present figures.

Three alternating runs on an otherwise idle 32-core VM, with the stores on tmpfs. The first three workloads ran side by side, on 10 to 12 cores each, for 8 s or one burst.

| | v0.3.0 | now | required |
| --- | --- | --- | --- |
| `studio`, 6 servers and 16 clients, 64 KiB, publishes/s | 875; 1,069; 1,103 | **838; 977; 915** | no slower |
| the same at 4 MiB | 52; 80; 83 | **72; 75; 74** | no slower |
| `farm`, 80 clients: one file over separate files | 1.01; 1.14; 1.25 | 1.16; 1.14; 1.13 | 0.9 |
| one client's `put` of 1 GiB over loopback, MB/s | 729; 956; 912 | 890; 969; 902 | 800 |

Both versions meet the last two rows in this setting, so they show no gain. Busy clients are 14% and 8% slower by the medians. The proxies take 0.5 to 0.8 ms of CPU time for each publish, of about 7, and add a hop to each lookup and commit. The profiles of the client
and the servers are flat, and no function has over 5%.

With 100 servers and 3,000 clients in an open loop, these reads took at most 100 ms in seconds 7 to 15. Each is one run, on a VM that waited 15 to 180 s for its host's processors.

| v0.3.0 at 150; 250; 400 publishes/s | now at 600; 1,000; 1,400 |
| --- | --- |
| 21%; 63%; 30% | 99.6%; 94%; 84% |

So it holds 600 where v0.3.0 does not hold 150, in runs too short to count as sustained. A closed loop is no measure of this: it gave both over 1,500, probably because its 64 workers use only 64 of the clients.

## Not done

- A writer's reads of its base load nodes singly.
