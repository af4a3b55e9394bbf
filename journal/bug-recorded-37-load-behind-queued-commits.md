# recorded-37: Load behind queued commits of 1,000 files collapsed the catalog for 110 s

Status: open

Collected from the journal by a model: Load behind queued 1,000-file commits collapses the catalog for 110 s (700 of 5,400 commits/s), 100 s beyond its trigger. B12; full-size-run.md:39.

No fix was attempted: time ran out.
