# Coordinating cycles and delivering their results

## Problem

A cycle must survive leader changes and a mark that takes hours, never wait for an unreachable server, and cost little
when it runs every 2 s. The choices below were made by reasoning; the alternatives were not built.

## Decisions

**Workers poll, and the leader sends nothing.** A poll carries the worker's whole state, including its running shard.
A new leader rebuilds its view from one round of polls and adopts those shards. Pushing would save at most a quarter of
`cycle_interval`, and would need a second path with its own retries. Assignments stay out of the log, because two
workers on one shard are harmless. A small cycle takes four log entries, plus those that record freed bytes.

**Shards go to the same workers in every cycle,** so that their node caches are reused. The risk is that a worker which
is cut off from one server would keep that server from ever sweeping. So a worker moves to the end of the order if it
could not reach a server that still polls the leader. Moving it after any failed delivery would discard a cache in
every cycle for as long as one server is down.

**The spool is never fsynced.** R9 already requires a count and a checksum, and a result that fails them frees nothing.
An fsync would only save one cycle's delay after a power loss. A sweep flushes each store once.

**Every store has a spool, and one is active.** At first the only spool was on the last store, so that disk's failure
stopped all of a server's sweeps until a restart. Now a failed write or an offline store activates the next spool. Writing
each result to two disks would save only the cycles that are pending at the failure.

**The sweep reads the spool sequentially, for a window of partitions at a time.** With 150,000 partitions, a batch of a
million keys has about 7 for each, so an index of runs would lead to millions of tiny reads. One file for each
partition would turn every chunk into hundreds of writes.

**A cycle has a random nonce.** A restored catalog could issue the number of a cycle whose results are still spooled.

**A dry run is a cycle that is never released,** so it runs the same code as a real one. Its dirty rows are not lost:
the next cycle marks everything after `S`, and `S` is always a released cycle.

**The skipped set has no limit.** A limit would let a faulty client stop all collection with enough malformed files. It
is logged 1,000 families at a time.

## Cost that remains

Every server receives every marked family's ID, because it cannot tell which families it holds garbage of without that
list. The traffic is changed families × servers, delta-encoded. When little changed it is one message for each server.

## Mistakes made on purpose

Each change was applied to the code, and the test beside it failed.

| mistake | test |
| --- | --- |
| Mark from the current state instead of revision `R` | `TestR8RootsAndMarkedFamiliesAreFixedWhenTheCycleBegins` |
| Count a family that becomes dirty during the scan as marked | the same |
| Use a result that skipped a family which the catalog did not | `TestR9ResultThatSkippedAnotherFamilyIsVoid` |
| Begin a cycle while the previous one marks | `TestNoCycleBeginsOrIsReleasedWhileOneIsMarking` |
| Forget a skipped family's earlier frontier in the released sweep state | `TestR9SkippedFamilyStaysDirtyAndKeepsItsFrontier` |
| Leave a skipped family clean | the same |
| Mark only dirty families in a full pass | `TestFullPassKeepsFamiliesThatAreNotDirty` |
| Treat the trimmed frontier of `S` as empty | `TestSinceCycleFollowsTheOldestReplicaWithinTheTable` |
| Leave the level out of the visited set's key | `TestMalformedTreeHidesNoBlock` |

## On real processes

3 catalog replicas and 6 block servers on an overloaded 8-core VM, with 64 KiB blocks and 2 s for `retention`,
`grace_period` and `cycle_interval`. After a 12 s `studio` run at 214 publishes/s had deleted its files, each server's
directory went from about 345 MiB to 4.1 MiB, its idle size, by the next reading 18 s later. Stopping the leader and the
marking server together changed neither counter. That server missed two cycles and then caught up.

The cost of collection at thousands of publishes/s was not measured.
