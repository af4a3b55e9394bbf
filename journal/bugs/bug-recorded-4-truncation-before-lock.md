# recorded-4 (= recorded-79): `O_TRUNC` before a lock removes the holder's later writes

Status: fixed

The independent check, by a model, found that `testTruncationBeforeLock` had been changed to expect this: a waiter opens
with `O_TRUNC`, the holder writes and syncs, and the waiter's lock empties the file.

The result of a local disk needs the holder's exact writes. [Reading them from the tree](../locks.md) had been built and
was wrong after coalescing. Committing the truncation at once publishes an empty file. A mount therefore lists its
writes under a lock on the whole file in an extended attribute, without those that later ones replace. Range locks, and
so databases, write none. The waiter keeps the listed bytes and zeroes the others. If the list does not cover all
commits since its `open`, the lock fails with `EBUSY`. The test compares with a local directory again, for all six kinds
of edit.

Each of `testTruncationBeforeLock`, `testQueueOfTruncators` and `testTruncationBeforeUnlockedSave` failed on the code
without the fix, and passes with it. Cost: up to 32 KiB of attributes on such files, and `EBUSY` after
a holder on an earlier release or in the library.

## Wrong clocks

A write that was uncommitted at the truncation must be removed and a later one kept, and the two machines' clocks ordered
them. A holder whose clock was behind lost its later writes. Both mounts now convert their monotonic times to the leader's
clock, by the new method `ReadClock`. That clock does not step, and its term identifies it; a write whose term the waiter
has no reading of is kept. `NameLock.GrantedTime` was proposed instead, but needs a lock on a name, and identifies no clock.

A reading is uncertain by its round trip. A clock that it shows to be wrong gets the bound that keeps more writes. Any other
counts as right: with bounds for all, we expected a write just before the truncation to survive on a loaded machine. So
the order has the resolution of a round trip, whatever the clocks' error.

`ftruncate` had the same mistake: it compared the local time with a version's commit time, so a clock that was ahead
removed a later save. It now asks the catalog for the current version.

`testTruncationWithWrongClocks` offsets two mounts by 30 s. All four of its cases failed without the fix, and pass with it.
Cost: one request for each commit under a lock on the whole file, two for a waiter that has truncated, and one for each
`ftruncate` that shortens a file, which waits up to 1 s in an outage.
