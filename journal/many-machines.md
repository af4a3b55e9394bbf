# What only many machines can show

Written before the first multi-machine run.

6,000 publishes/s of 64 KiB blocks write about 5 GB/s with replication. One VM's disk takes 1.3 to 2 GB/s, and has 24 to 80 GB. So these
questions remain after any single-machine run:

1. Does throughput per machine hold as machines are added, or does the catalog leader, marking or connection set-up take over?
2. Do 1,200 block servers and 10,000 clients, with real heartbeats, polls and leases, leave the leader room for 6,000 commits/s?
3. Do mark, sweep and repair stay correct and finish with 2 TB on disk, when whole machines lose power, vanish or are cut off?

The plan is a rehearsal on about 20 machines, then the smallest cluster whose disks hold 2 TB plus the garbage in flight.

## 100 servers on a 32-core VM

| run at 300 publishes/s | outcome | cause |
| --- | --- | --- |
| 1 | no leader after a restart of all nodes | the host's ephemeral ports began at 16384, and a connection took a replica's port. Development ports are now lower |
| 2, beside eight other runs | never healthy | the shared disk filled, and rebalancing chased garbage (placement-policy.md) |
| 3 | abandoned at 100% CPU | the fault injector opened a listener for each connection; half of a server's profile was `bind` |
| 4 | abandoned, with sweeps 9 cycles behind | 300 threads waited for the one disk: 100 stores, each scrubbed every 10 s and swept every 2 s |

We did not get this load to pass then. A later run at 90 publishes/s passed, which does not make up for these.
The same command at 300 publishes/s passed at its first try on e28df79, after sweeps had been cut to one index flush and repair to smaller steps. We did not
isolate the cause, and two new kinds of fault give that seed another sequence.

## Rehearsal on 21 machines

The leader took 12,800 clones/s from 1,600 clients. A 4-core client machine saturated at about 100 publishes/s, much of it in the
network tunnel, so the large cluster got more client cores than planned. Past saturation, `studio` wrote about twice its bytes,
probably because merge conflicts grow with latency and each retry uploads again.

## 1,200 servers

**The connection limit.** transport.md had judged handshakes by their CPU cost per server and found them harmless. That was the wrong
measure: each costs several round trips on a request's path. With 800 clients of 128 connections, `mix` gave 3,886 publishes/s at a
median read of 91 ms. With 50 clients of up to 4,096 connections it gave 11,687 at 9 ms. We changed both at once, so the limit's own
share is unknown. It cannot help 10,000 quiet clients, which meet a new server with almost every request.

**Leadership chased the load.** A saturated leader's round trips look slow beside idle followers'. With 10,000 clients the leader changed
about 28 times in a minute, each change made them all reconnect and retry, and the replicas counted 6.4 million lookups. After the
backoff (slow-leader.md) there was one transfer in the 4-minute run, and three in the next 10,000-client run, which used the lighter
`mix`. Still to try: lookups and routes served by followers, and refusing early at the leader.

**A mark waited for the machines that were cut off.** The cycle did not end until they returned. From the code: the breaker learns of
one silent server per round of node reads, at 2.5 s each, and forgets it after 25 s, so with 32 silent servers nearly every round
stalls. One stalled round now probes all servers at once. The rack experiment was meant to confirm this, and could not, because of:

**An upgrade made the replicas diverge.** We restarted the cluster with a newer binary, in which the purge batch had gone from 1,024 to
256 rows. Each replica replayed its log from a different index under the new constant. The state check reported all five as disputed
within 6 s, and refused to give out GC roots. The states converged when the purge ended, but cycle 20 never got its roots confirmed, and
no space was freed for the remaining 10 minutes. We did not try the recovery of emptying four replicas. Clients saw nothing wrong.
The batch size is now in the log entry. Nothing yet detects such a change between releases before it is deployed.

**Rebalancing delays sweeps.** A replica that moves during a mark is not covered by it, and waits for the next cycle. With small stores
filling at 12 GB/s, about 850 partitions moved in the first seven minutes. placement-policy.md and gc-marking.md have the fixes.

The second run at this size asked whether those fixes hold, and whether follower reads carry 10,000 clients. It is in many-clients.md.
