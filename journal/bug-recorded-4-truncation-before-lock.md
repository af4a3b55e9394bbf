# recorded-4 (= recorded-79): `O_TRUNC` before a lock removes the holder's later writes

Status: open

The independent check, by a model, found that `testTruncationBeforeLock` had been changed to expect this: a waiter opens
with `O_TRUNC`, the holder writes and syncs, and the waiter's lock empties the file.

The result of a local disk needs the holder's exact writes. [Reading them from the tree](locks.md) had been built and
was wrong after coalescing. Committing the truncation at once publishes an empty file. A mount therefore lists its
writes under a lock on the whole file in an extended attribute, without those that later ones replace. Range locks, and
so databases, write none. The waiter keeps the listed bytes and zeroes the others. If the list does not cover all
commits since its `open`, the lock fails with `EBUSY`. The test compares with a local directory again, for all six kinds
of edit.

What remains, with no fix that we know of: a write that was uncommitted at the truncation must be removed and a later
one kept, and only the two machines' clocks order them. If the holder's clock is behind, a commit whose last write
follows the truncation by less than the difference is still removed.

Each of `testTruncationBeforeLock`, `testQueueOfTruncators` and `testTruncationBeforeUnlockedSave` failed on the code
without the fix, and passes with it. It has no script. Cost: up to 32 KiB of attributes on such files, and `EBUSY` after
a holder on an earlier release or in the library.
