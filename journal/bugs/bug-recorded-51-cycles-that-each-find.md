# recorded-51: 300 cycles that each find new, unremoved damage grow the sweep state to the message limit

Status: fixed

Collected from the journal by a model: 300 cycles with new, unremoved damage grow the sweep state to the message limit. B5; partial-failures.md:25.

**Fix**, by the block store's developer, a model. A store's sweep state, and the one with which a partition is created, keep at most 200,000 ranges for the frontiers of skipped families. Further
families get an empty frontier, as in a new era. That frees nothing early. The catalog's own row is unchanged, because a log entry computes it; no message carries that row whole.

**Test.** `TestSweepStateIsBoundedWhileEachCycleSkipsAnotherFamily` failed without the fix.

**Cost.** Beyond the limit, repair may copy garbage of a skipped family from a stale peer, until a cycle covers the family. The catalog's row still grows by one frontier in each such cycle.
