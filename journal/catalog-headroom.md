# Headroom of the catalog

## Problem

One goroutine applies all commands, and at the target of 6,000 `studio` publishes a second it had no spare time.
`BenchmarkStudioLog` generates that log: 280,000 files, 10,000 leases, a renewal of 20 Zipf pins for every 4 publishes, epochs
and purges. It is generated and not recorded, and has no merges and no marking cycle. That may be why the old code takes
137 µs per publish on it, where a real run showed 185. The target is 30 µs.

All figures are from an 8-core AMD EPYC VM at a load average of 30 to 100, one run each. They are CPU time, which still
varies by about a third between runs there.

## Changes, in order

| change | applier, µs per publish | whole process |
| --- | --- | --- |
| none | 137 | 294 |
| write buffers, and a larger row cache without pointers that all readers share | 67 | 182 |
| pin counts derived from the pin lists | 60 | 143 |
| generated row codecs (twice as long a run, from here on) | 50 | 149 |
| decoding only the header of a directory, and prefetching a base's root and location | 49 | 146 |

**Write buffers.** A command appends its rows to a hash table that keeps overwritten values. A reader's snapshot is a count of
writes, the frozen buffers, and one Pebble snapshot that all readers share. So a lookup opens no snapshot and never waits for the
applier, a rollback unlinks writes, and a checkpoint copies nothing. A full buffer of 8 MiB goes to Pebble as one sorted batch,
with each counter, lease and directory once. An [earlier attempt](catalog-speed.md) wrote each log batch in the background and
lost, because that saved no write and added a wake-up. No timer is involved, so the simulation stays deterministic.

**Rows stay encoded.** Typed rows in memory were the plan, and were not built. Commands and services change the messages that they
read, nested ones too, so each read would need a deep copy, or one missed copy would make replicas diverge. Go's collector
would scan millions of objects, and row checksums would no longer cover memory. With vtprotobuf, encoding and decoding rows take 7 µs
of the 50, which bounds what typed rows could gain. Commands still use package proto: vtprotobuf would keep a client's unknown fields.

**Counters** got no mechanism of their own. The buffer coalesces them, and reading them takes about 1 µs per publish.

## What stops 30 µs

| part of the 50 µs | µs | what would remove it |
| --- | --- | --- |
| searching and filling the hash tables, mostly cache misses | 19 | fewer rows per publish, which changes the format |
| reads from Pebble that the prefetch had not finished | 7 | idle cores, which this VM lacked; not confirmed |
| row codecs and checksums | 7 | typed rows |
| decoding commands | 3 | reusing the prefetch's message |
| the commands' own logic and allocations | 14 | nothing single |

## Real processes

CPU time in µs per request, with TLS, 64 workers and 10,000 files, in two alternating rounds. The client is the same program in every run, so its
column shows the noise.

| workload | leader before | after | each follower before | after | client before | after |
| --- | --- | --- | --- | --- | --- | --- |
| `clone` | 98; 136 | 119; 117 | 51; 70 | 61; 58 | 45; 60 | 55; 57 |
| `lookup` | 46; 79 | 38; 44 | 5; 8 | 5; 5 | 29; 48 | 33; 40 |
| `commit`, second round | 323 | 174 | 154 | 77 | 154 | 124 |

**`clone` saves no CPU time beyond the noise.** Nearly all of its rows are new, so little is coalesced: the work has only left the applier, whose
share of a follower's time fell from 57% to 38%. On the leader, applying is 17% and system calls 23%, and the rest is flat.
On an idle 32-core VM with 64 writers, alternating runs of 5 s gave 10,500, 8,800 and 12,300 commits/s for v0.1.0, and 15,300, 15,500 and
14,100 for commit e213d0c, which also has other changes.

**A commit of 10,000 clones** takes 197 ms of the applier's CPU time instead of 328, without the prefetch and before the last change.
Other commits wait that long, so the target of 50 ms is missed. It needs 5 µs per operation, or a commit that is staged over
several entries and then linked at once, which was not built.

## Reads on followers

With 25 ms between replicas, a follower's read took 3.07 round trips of virtual time, and now takes 2.10. A fixed number
of ReadIndex requests in flight would send a round of heartbeats for almost every read on a fast network. Instead a request may follow
an unanswered one after 2 ms. With three voters, the follower's request could count as its acknowledgement, for one round trip. That
is a new protocol, and was not built.

## The combiner

Moving all of it to followers would need new routing in clients, and the turns of strict writers are on the leader. So the leader keeps
the queue, the lease and the commit, and sends only the fold to a follower, as a request that needs no state. `VerifyTree` goes the same
way. This costs one round trip per batch, and the patches' slots cross the leader's link twice. After a failure or 300 ms, the leader
folds in a new transaction, and avoids that follower for 10 s. `hot-file` with 32 writers gave 502 commits/s before and 484 after
at 64 KiB, and 59 and 48 at 4 MiB, where the clients used most of the CPU time. These runs cannot show that it is no slower.

A follower refuses a duplicated fold, which would reuse block IDs (R1), but forgot the used transactions at a restart. Storing them
would cost an fsync per batch. Instead its record has a random number, which each request must repeat.

## Room for namespace history

No key changes. A start revision is a new field of an entry, location or version, whose absence means 0, and past rows get new
prefixes; 17 to 19 and 24 to 40 were free. Point reads of locations use the row cache, but each scan still opens a Pebble iterator.
