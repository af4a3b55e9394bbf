# mount-33: A lock after `O_TRUNC` no longer finds the file empty

Status: closed. The change is deliberate, and the changelog records it. Its script is in commit 0c21937.

The lead, a model, reported it. v0.2.0 documented that a lock on the whole file, requested within 1 s of `O_TRUNC`, finds
the file empty (promise L6). Since the change for [recorded-4](bug-recorded-4-truncation-before-lock.md), it finds what
the previous holder wrote after the truncation, or fails with `EBUSY` after a writer without a lock.

No fix keeps both promises: for the same calls, L6 requires an empty file, and L3 the holder's synced writes, as on a
local disk. We keep the result that loses no data. A program that needs an empty file truncates it while it holds the lock.
