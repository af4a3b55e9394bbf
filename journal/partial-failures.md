# Nodes that half work

Heartbeats show that a node can send small messages to the leader, and nothing else. A node that passed that test could
stop reclamation, repair or all clients while `status` said healthy.

## Shards

A worker that reached no peer reported success, having delivered nothing and skipped every family. With as many shards as
servers it got one in every cycle. The leader now rejects a result that missed three running servers, since fewer leave
each partition a replica that sweeps. It accepts the third worker's result in any case, and stops counting the servers
that this result missed. The leader decides, so workers of v0.1.0 are covered.

For a slow worker we considered a deadline and a progress counter. A deadline cancels a shard that is merely large, for
ever, and a counter misses a worker that crawls. A second attempt needs neither, and at most three run in the cluster.

Two failures on the way. Reassigning a rejected shard in the same poll made a busy loop. Giving it back to the same
worker took 48 attempts for about 20 shards when no worker could reach five of eight servers; the test now requires under 40.

## Sizes

| item | grows with | size |
| --- | --- | --- |
| frontier, in a cycle's row and in a sweep plan | leases | 50 KB at 10,000 (measured) |
| sweep state, level 1 | leases × skipped families | 5 GB at 100,000 families (computed) |
| sweep state, level 2 | leases × cycles in which a still skipped family was first skipped, plus families | 300 KB for 100,000 families from 4 cycles (measured) |
| a shard's skipped list | its families | at most 25,000, logged 1,000 at a time |
| a server's spool | its live blocks × pending cycles | about 1 GiB for a full pass (estimate), over all its disks and 256 MiB of memory |

One product remains: over 300 cycles that each find new damage, none of it ever removed, would reach the message limit.

Refusing a second full pass in a row broke two scenario tests, in which a server misses the first cycle and has no peer
to sweep from. The limit is two in four cycles.

## Space

A fixed reserve for uploads would leave a 90% full cluster without repair. Third copies instead leave two thirds of what would be
free with every store up, which the copies themselves do not change. A partition above 1.4 times the mean size of a full
cluster yields its uploads. In a model of 120 full servers and 3 new ones, the largest partition fell from 3.55 to 1.09 TB.
The cost: on the first day the busiest store was offered 90 times the mean, instead of 53.
An 8 MiB upload to six stores of 64 MiB still failed on one full store in 3 of 6 tries, once before any repair. Raising the
reserve from one half to two thirds did not cure it. The upload needs 25 of about 37 free MiB, and met five faults:

- Only about four partitions are writable without a rack. All were placed on the emptiest stores, so one store took all 8 MiB.
  Their expected growth now counts as load.
- The client reported a full cluster as soon as each offered partition had a full member. It now polls for 3 s while the
  catalog can create another.
- A store with 58,336 free bytes refused batches of 65,800, and the catalog, which required one block, created no partition.
- Each refused try left two copies. A reservation now checks the space, and an upload that has met a full store reserves first.
- Standby partitions, which lie in one rack, counted as writable and prevented creation, although clients were not offered them.

The first fix kept excluding full stores during the wait. It failed 4 of 5 runs; in one trace, a move had freed 2 MB on such a store.
With the first four fixed, 11 of 12 uploads succeeded.

## Checks and leadership

The leader sends each node 10 KB and has it ping three block servers with as much. That costs 0.75 MB/s each way at 600
servers (computed). All catalog replicas ping the same servers, so the leader resigns only if a follower does better or cannot
be reached with a large message either. A leader that resigned whenever servers seemed down would pass leadership around
during a power failure. Clients cannot be pinged, so the leader compares its requests with its followers' redirects. The
required ratio is 10, because thousands of clients are redirected at once after every election.

Not covered: a leader that a few busy clients still reach.

## Results

With the fixes disabled, `TestPermanentFault` failed for the worker without peers in 1 of 2 seeds, and for the leader without
block servers or clients in 4 of 4. Before clients failed over, it also failed for refused handshakes.

On real processes, on an overloaded 8-core VM, no request failed. Cutting the leader off from the workstations delayed one
by up to 4.5 s, from the block servers by 0.45 s, and dropping its large frames by 9 s. With 10% loss it kept leading,
and the median publish rose from 43 to 205 ms.

## Faults that never end, on real processes

`faults permanent --clusters 12` ran on a 32-core VM, with 64 KiB blocks on tmpfs, `lease_ttl=5s` and the recorder's workload. Twelve
clusters at once each peaked at about 90 publishes/s and were offered half. The first run failed 8 of its 35 cases:

| cases | cause | fix |
| --- | --- | --- |
| leader cut off from clients: no publish | One host polled `status` each second, which outweighed the redirects | Only essential requests weigh 10 redirects; others weigh 2 |
| leader loses large messages: 644 failures | Two rounds of 4 s outlasted the leases | Replicas have their own rounds of 0.5 s. One in which every follower times out is enough |
| leader cut off from replicas (2): 1 and 16 failures | The new leader's own catalog client had one address, so it did not watch the old leader, and waited 30 s. We first suspected the delegation of folds | It watches any address to which it was redirected |
| follower cut off from clients: no alert | Clients counted failed calls, and these had not failed yet | They measure the time since an answer, and confirm with a ping |
| slow disks (3): no alert | Clients avoid a slow store, so its mean latency decays. Replicas had no alert | The least of its last latencies is reported |

A check cannot try every method, so each node counts the consecutive internal errors of its essential ones. Inferring a client's broken
link from a server's low traffic was rejected, because one client or one hot file gives the same picture. Clients report instead.
They are not trusted, so a report is only a warning: block servers that no client reaches leave the status healthy.

In the second run no request failed, but two alerts were missing: callers avoid a bad node so well that three samples took over 30 s.
Two now suffice. Our time limit also ended the block servers' cases before their space had returned. Figures with * are
from a third run of those cases, at 15 publishes/s on 8 cores. Health returned within 3 s of each fault's end.

| case | longest gap, ms | publish p99, ms | read p99, ms | alert | after s | space back after s |
| --- | --- | --- | --- | --- | --- | --- |
| leader-without-clients | 1307 | 206 | 43 | `node_link_failed` | 4 | 9 |
| leader-without-catalogs | 590 | 197 | 46 | `catalog_replica_down` | 2 | 10 |
| leader-without-block-servers | 172 | 200 | 33 | `node_isolated` | 13 | 9 |
| leader-slow-disk | 1023 | 245 | 51 | `catalog_disk_slow` | 5 | 9 |
| leader-refuses-handshakes | 2107 | 237 | 45 | `catalog_replica_down` | 3 | 9 |
| leader-loses-large-messages | 4138 | 87 | 24 | `node_link_failed` | 19 | 10 |
| leader-flapping | 554 | 195 | 32 | `catalog_replica_down` | 6 | 9 |
| leader-fails-PollGC | 178 | 218 | 37 | `node_requests_failed` | 3 | 9 |
| leader-fails-Lookup | 175 | 228 | 42 | `node_requests_failed` | 3 | 10 |
| leader-fails-Commit | 365 | 227 | 42 | `node_requests_failed` | 3 | 10 |
| leader-cannot-send | 523 | 232 | 38 | `catalog_replica_down` | 3 | 9 |
| leader-cannot-receive | 2315 | 194 | 39 | `node_link_failed` | 17 | 9 |
| follower-without-clients | 186 | 197 | 40 | `client_link_failed` | 12 | 10 |
| follower-without-catalogs | 178 | 217 | 42 | `catalog_replica_down` | 3 | 11 |
| follower-without-block-servers | 173 | 234 | 47 | `node_isolated` | 7 | 10 |
| follower-slow-disk | 171 | 212 | 43 | `catalog_disk_slow` | 6 | 10 |
| follower-refuses-handshakes | 166 | 222 | 44 | `catalog_replica_down` | 2 | 9 |
| follower-loses-large-messages | 178 | 232 | 45 | `node_link_failed` | 13 | 9 |
| follower-flapping | 182 | 202 | 41 | `catalog_replica_down` | 7 | 10 |
| follower-fails-Lookup | 171 | 212 | 34 | `node_requests_failed` | 1 | 10 |
| follower-fails-FoldPatches | 153 | 234 | 39 | `node_requests_failed` | 12* | 10 |
| follower-cannot-send | 180 | 217 | 42 | `catalog_replica_down` | 2 | 10 |
| follower-cannot-receive | 179 | 205 | 36 | `node_link_failed` | 13 | 10 |
| block-server-without-clients | 167 | 171 | 30 | `client_link_failed` | 12 | 10* |
| block-server-without-catalogs | 179 | 184 | 34 | `block_server_down` | 2 | 10* |
| block-server-without-block-servers | 178 | 172 | 33 | `node_isolated` | 12 | 11* |
| block-server-slow-disk | 163 | 182 | 35 | `store_slow` | 2* | 10* |
| block-server-refuses-handshakes | 180 | 207 | 35 | `block_server_unreachable` | 7 | 9* |
| block-server-loses-large-messages | 192 | 187 | 33 | `block_server_unreachable` | 7 | 10* |
| block-server-flapping | 195 | 183 | 29 | `block_server_down` | 2 | 8* |
| block-server-fails-PutBlocks | 178 | 186 | 34 | `node_requests_failed` | 6 | 8* |
| block-server-fails-GetBlock | 178 | 185 | 30 | `node_requests_failed` | 6 | 8* |
| block-server-fails-DeliverChunk | 0 | 192 | 28 | `node_requests_failed` | 6 | 10* |
| block-server-cannot-send | 178 | 250 | 43 | `block_server_down` | 2 | 10* |
| block-server-cannot-receive | 172 | 165 | 27 | `block_server_down` | 2 | 10* |

With 4 MiB blocks, six clusters at 4 publishes/s failed no request and kept the publish limit. **Five had a read p99 of 0.66 to 1.3 s, above the
limit of 0.5 s.** That run had no baseline, so the cause may be the fault or the shared machine.
Two of those cases passed at 1 publish/s on 8 cores, with 121 and 119 ms against 176 and 79 ms before the fault.

## A store that rebuilds its index

Leaving it out of the registration would declare it lost at once, also after a power failure that delays every store a little. So it
registers as soon as its directory is locked, and counts as down until it is open. The server still waits for one open store, which
has the feature level and the highest revision. With one of three stores rebuilding, it was up at the first poll, after 4 s, instead of 23 s.
