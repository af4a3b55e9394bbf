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

## The whole path on 32 cores

Profiles of the leader, a follower and the load processes, with TLS and up to 10,000 clients, showed two defects and a flat remainder.
Hosts differ: the same binary applied the `studio` log in 49 to 69 µs per publish, so only figures from one VM are compared.

**A scan in an old view was quadratic.** After each row of a frozen buffer it skipped again all later writes of the active one, holding the
table's mutex. One GC plan, or one state check, took a whole core for all of a profile of 6 or 12 s. Each buffer now has its own cursor, and a
family's scan ends with the family.

**Clients that start together renewed together, for ever.** With the scan fixed, the p99 at the target's rates was still 0.7 to 1.7 s, because
10,000 renewals arrived within the same seconds. Each lease now has its own phase. Jitter would take many periods to spread them, and
would have to again after each outage.

| other change | evidence; none was timed by itself |
| --- | --- |
| Buffers and the row cache are one append-only table without pointers, and a cache hit takes no lock | A buffered write has 40 bytes of overhead instead of 96. **Wrong guess:** that this would remove most of the 19 µs. With the next row it gave 54 to 51 µs |
| A buffer of 32 MiB exceeds the memtable, so Pebble flushes it without building a skip list | |
| Rows and keys stay on the stack; users and settings stay decoded; commits, renewals and responses have generated codecs | 178 to 120 allocations per publish, 87 to 52 per clone. Requests keep package proto, which checks UTF-8 |
| Consecutive IDs hash to one cache line | Searching slots was still a quarter of the applier's time |
| A busy applier enables the prefetch in a catalog of any size | Pebble's search for the absent new name was a fifth of a clone |
| Handlers run on goroutines from a `sync.Pool`, and get a timer only if they watch their context | The shared channel and the timers were 16% of a follower's time |
| Concurrent reads share one input of the consensus core | |

With the last two, 10,000 closed-loop clients got 113,000 lookups/s on a slower host, against 116,000 before: no gain was shown.
`GOGC=400` gained at most 5% for twice the memory. Huge pages for all processes gained 7% on `lookup`, and 13 and 28% on `clone`, in single runs.
Go has no interface to request them, so that is left to the operator.

`scripts/benchmark-catalog.sh` then ran three times on each commit, alternating, for 4 s (8 s for the last rows). The 32-core VM's CPUs waited for
their host for 6 to 24% of their time.

| measure | 810c2c5 | bc5375c | target |
| --- | --- | --- | --- |
| `clone`, 1,024 writers | 21,687; 23,728; 26,780 | 36,922; 33,991; 41,624 | 50,000 |
| `commit`, 1,024 clients | 14,879; 14,257; 18,824 | 19,696; 24,127; 20,441 | 30,000 |
| `lookup`, 2,048 clients | 111,714; 105,347; 152,534 | 139,765; 162,318; 134,229 | 200,000 |
| commit median at the target's rates, 10,000 clients, ms | 101; 77; 55 | 20; 10; 8 | |
| commit p99 there | 2,557; 2,733; 2,268 | 221; 415; 202 | 20 |

On another VM, the applier took 56 µs per publish against 71, and 22 per clone against 30. On 8 of its cores, 64 writers made 10,942 and 11,045
clones/s against etcd's 6,110 and 6,600. `hot-file` made 1,765 and 1,289 commits/s against v0.1.0's 1,821 and 1,751; the slow run had a p99 of 1.3 s and
a lower median. Profile-guided optimization gained 3% on `clone` in one run, and was not kept. **On that VM the target's rates had a p99 of 5.9 s,**
still 1.7 s without Go's collector, with no applier above 35% busy. The backlog from connecting had not drained. Why that took so long is unknown.

### What stops each target

- **`clone` and `commit`.** The applier was 97% and 81% busy. The targets need 20 and 33 µs per commit. By the code, a clone writes about 14 rows and
  reads as many, and no part of the profile but the hash tables exceeds a tenth once Pebble's reads are prefetched. Fewer rows would change the format.
- **64 writers.** One commit alone takes 1.2 ms, and under load it also waits for the previous batch's fsync and apply. 3 of 8 cores stay idle.
- **Lookups.** The load shares the 32 cores, so 200,000 need 160 µs for both ends. With 10,000 connections they took about 130 µs each, a quarter of it in
  system calls. The rest is spread thinly, and looks like cache misses on each connection's state. More followers add capacity.
- **The p99** is undiagnosed. Go's collector, in the replicas or the load processes, and flushes on the log's disk are the suspects.
- **A commit of 10,000 clones** took about 0.1 s of the applier's CPU time on the loaded 8-core VM. The leader now reads its rows before it proposes.
  In the large catalog, other commits still waited up to 191 ms. Staging it was not built, because each precondition would have to hold until the link.

### The large catalog

[Earlier runs](metadata-scale.md) had 64 writers, whose rate latency bounds, and showed 99% of a small catalog's rate. With 512, one run on a 32-core VM gave 85% for
Zipf commits and 32% for uniform ones ([figures](measurements/scaling.md#catalog)). The process used 1 of its 8 GiB, so larger caches and more
than 8 prefetch workers are the first things to try. Neither was tried, and that run has no profile.

**Its restart took 61 s,** all of it before the node listened; at 30% of the size on the loaded 8-core VM it took 7 s. The cause is unconfirmed. Pebble's `Open`
waits for any compaction that has started meanwhile, and the first one of a generated catalog may span all 7 GiB. A stalled disk would look the same.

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
