# recorded-45: A disk that hangs in an index lookup stalls its whole server

Status: fixed

Collected from the journal by a model: One disk hanging in an index lookup or `RWF_NOWAIT` read stalls its whole server. P9, E38; docs/placement.md:113, assumptions-review.md:108.

**Index lookups.** The block store's developer, a model, found that part out of date: a put reads the index without the store's mutex.
`TestHungIndexLookupOfAPutBlocksNoHeartbeatAndFailsTheStore` now shows that, and passes without a change. The document was corrected.

**`RWF_NOWAIT`.** The read was a raw system call, so a wait in it would stop Go's garbage collector and the whole process. It is now an ordinary one. That needs a page to be
evicted between two system calls beside a hung disk. That was never reproduced. `TestPageCacheReadIsAnnouncedToTheScheduler` finds the read in an execution trace,
and was seen to fail with the raw call.

**Cost.** A read from the page cache may wake the Go runtime's monitor thread. That was not measured.

That test failed in 285 of 3,200 runs under load, because a compaction's read could hang before the put had begun. It now hangs only the put's reads, keeps its
limit of 13 checks, and passed 3,200 of 3,200. A tester, a model, checked that it is as strict as before.
