# followers-1: 10,000 followers that start at once stall the catalog

Status: open

[The fifth full-size run](../full-size-with-proxies.md#run-5-on-e182e1ac) showed it, beside 6,000 publishes a second. 75% of the main load failed for over 70 s, and leadership moved twice. No script reproduces it.

**Measured.** Each follower begins with `GetCursor`, which is a `ListChanges` since the end of time. The replicas answered 1,900 `ListChanges` a second, in 1.4 s each, and went from 14 to 27 cores.

**Likely cause, from the code and without a profile.** That call searches the log by time, with a scan for each step, in a table that is purged as fast as it grows. `estimateReadCost` charges it as one lookup,
so neither the credits nor the queue bound it. No fix was attempted. `GetCursor` needs only the current revision, and `ListChanges` should be charged as a page.
