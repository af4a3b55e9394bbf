# recorded-37: Load behind queued commits of 1,000 files collapsed the catalog for 110 s

Status: fixed

Collected from the journal by a model: Load behind queued 1,000-file commits collapses the catalog for 110 s (700 of 5,400 commits/s), 100 s beyond its trigger. B12; full-size-run.md:39.

The slow drain of a refused backlog (recorded-42) may have prolonged it, and is fixed. This case was not repeated.

Admission counted requests, so small commits waited behind every large one in the log. Large commits now have [their own queue](../catalog-admission.md).
`TestSmallCommitWaitsForOneLargeCommit` is the regression test. In `BenchmarkLargeCommitBurst`, 6,000 small commits a second all succeed beside 64 commits of 10,000 files, with a p99 of 0.26 s.
The original run, on many machines, was not repeated.
