# Routing a proxy's reads

## Problem

In [the third run of the catalog](catalog-alone.md), a lookup's p99 was 84 ms, and the whole read may take 100. Its samples show the cause in the
followers that other tenants took 3 to 5 of 8 cores from: their mean was 30 to 110 ms in the same 5 s in which the others took 7 to 9.
The proxies did leave them, but by a moving average of *answered* reads. So each stall was first paid in full by the reads that were already there.

## Options

| option | verdict |
| --- | --- |
| A read waits only for the entries that could affect it | Rejected by reasoning. The write set of an entry is known only once it is applied (symlinks, created parents), so the leader would have to ship it. Each lookup also returns the latest version, which every commit changes. It would not help a follower whose whole process stalls |
| Leader leases, which save the confirmation | Rejected: they make linearizability depend on clocks, and shorten the median, not the tail |
| All reads at the leader | Rejected: it already has the most packets |
| Hedge each late read | Rejected. A stall of the leader delays every follower, and would double the load just then. A budget would be spent in the first stall, since all reads are late together |
| **Probe the other replicas with one empty read, and move every pending read if one answers much sooner** | Chosen. It costs one more round trip than a hedge, and nothing when all are slow |

The same rule replaces the proxy's pings, exclusions and weighted choice. The queue for credits used to belong to a replica, so a move would have put up to
14,000 waiting reads back as new ones. It now precedes the choice of the replica, and only sent reads are repeated.

## Measurements

In virtual time (`internal/proxy/read_routing_test.go`): one proxy, three replicas, 1,000 lookups a second of 10 ms each.

| | weighted choice | probes |
| --- | --- | --- |
| each follower stalls for 100 ms in a fifth of the time: p99; slowest | 105 ms; 110 ms | 35 ms; 59 ms |
| repeated reads; probes, for 20,000 reads | 0; 0 | 272; 21 |
| one follower; both take 400 ms: slowest | 402 ms; 802 ms | under 80 ms |
| one follower; both are silent: slowest | 422 ms; 1.2 s | under 80 ms |

The stalls are invented: the runs on VMs recorded only means.

## Mistakes

- The current replica was first probed whenever a read was late, which is always when every replica is slow. It is now probed only together with another.
- A follower never looked as fast as the leader, whose read has one round trip less, so reads would have stayed at a newly elected leader.
- At full size a read takes 12 to 20 ms, so some read was always 10 ms late, and the proxies sent 1,400 probes a second. A probe that was about as fast as the current replica now counts for 2 s,
  and the current replica's own reads replace its probes. The test above then has 12 probes instead of 21.
- The return from the leader had the same backoff as that to the assigned follower, of up to 16 s. With one replica away at full size, the leader served 4,000 to 9,000 lookups a second. It is now left after 250 ms. With only two followers that has a cost: the stalls above then give a p99 of 44 ms, and 6% of the reads are repeated.

## At full size

In the second run with blocks, a killed and a paused leader failed none of 3.7 million operations. A lookup took 19 ms at a proxy and 12 in the replica, on average, at the target's rate.
The run changed too much else to say what the routing gained there.
