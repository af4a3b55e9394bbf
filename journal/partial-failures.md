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
