# recorded-37: Load behind queued commits of 1,000 files collapsed the catalog for 110 s

Status: open

Collected from the journal by a model: Load behind queued 1,000-file commits collapses the catalog for 110 s (700 of 5,400 commits/s), 100 s beyond its trigger. B12; full-size-run.md:39.

The slow drain of a refused backlog (recorded-42) may have prolonged it, and is fixed. This case was not repeated.

There is no script: the case needs thousands of commits a second for minutes.
