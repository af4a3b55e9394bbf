# writes-5: A waiter's `flock` fails if the holder commits many times

Status: open

The tester of the fixes, a model, overflowed [the list of locked writes](bug-recorded-4-truncation-before-lock.md),
which then dropped its oldest commits. It joins the entries that are closest in time instead, and identifies files of up
to 64 KiB by content. The lock still fails with `EBUSY`, and loses nothing, after a `touch` of a larger file or about
2,000 separate writes.

`testHolderAroundTruncation` failed on the code without the fix, and passes with it. Its script passes. Cost: a
truncation within a joined period keeps its earlier writes too.

A `touch` on a mount now updates the list's fingerprint in the same commit. `testTruncationBeforeTouch` failed without
that, and passes with it. What remains: the 2,000 writes, and a change of the time by the library.
We did not build a coarser list for the overflow: it would keep bytes that the truncation removes, which is worse than the error.
