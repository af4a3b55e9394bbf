# Making the production code simulable

**Problem.** A 2-hour outage, a mark that takes hours and the 24-hour deadline must be tested at the default settings, and
a seed must reproduce a failure.

| option | verdict |
| --- | --- |
| `testing/synctest` | virtual time for free, but goroutine order and `select` stay random, so a seed reproduces nothing |
| every component as an event-driven state machine | deterministic, but sync, marking and a commit with failover are long sequential procedures, and would become tables of states |
| blocking code on an injected scheduler | chosen: the code reads sequentially, and the simulation runs each task as a coroutine |

`sched.Scheduler` has one blocking primitive, `Wait(ctx, channel, timeout)`. The price is four rules that the compiler does
not check (see the package comment). Consensus is the exception: the Raft library is event-driven already, and its timers are
milliseconds where the others are hours, so it has its own simulation.

# The catalog's storage layer

A refused commit must roll back the operations before the failing one, and still record its refusal. Pebble's indexed
batches have no savepoints, and one batch per command would pay a commit for each. `state.Tx` therefore keeps a batch's
writes in a B-tree with an undo log, which also collapses repeated writes of hot rows (counters, leases) into one.

Two Pebble traps shaped snapshot installation:

- With the write-ahead log off, an ingestion that overlaps the memtable is queued as a "flushable" and is not durable on
  return. `DisableIngestAsFlushable` is set.
- The first plan was `IngestAndExcise`. An excise is not versioned by sequence number, so a GC root scan that a deposed leader
  still had open could have found no versions. The staged files carry range tombstones instead.

`TestInstalledSnapshotIsDurableAndLeavesOpenReadersIntact` covers both.
