# mount-4 (= mount-30): An invalidation makes a lock holder read stale bytes

Status: fixed

The mount tester, a model, had processes increment their own counters in one page. After a neighbor's unlock or merge,
some read the previous value. The kernel copies a write into a cached page and unlocks that before it sends the WRITE.
An invalidation and a READ in that interval cache the old bytes.

Invalidating less often would only narrow the race, and the other fixes need more invalidations. Every writable handle
therefore uses direct I/O, after which the mount can drop the pages before it replies. That would have spread
[mount-5](bug-mount-5-mapping-reverts-write.md), which is fixed with it.

Before Linux 6.6 such a handle cannot be mapped, so writers use the page cache. A WRITE then drops its pages if a READ
of them has preceded it. That waits for at most 250 ms, because the write itself may have locked the page. We had no
such kernel: `TestHolderReadsItsCachedWritesBesideUnlocks` selects that path on a new one. It failed in 6 of 8 runs
without the invalidation, and in none of 8 with it.

`testReadsBesideUnlocks` failed on the code without the fix, and passes with it. Both scripts pass. Cost: each read of
an `O_RDWR` descriptor is a request to the mount.

Two alternating runs on an 8-core VM under other load, in seconds, for an `O_RDWR` descriptor of 128 MiB in 4 MiB blocks:

| calls | before | after |
| --- | --- | --- |
| the whole file in reads of 8 KiB | 0.64, 0.37 | 0.92, 2.74 |
| then 5,000 random reads of 4 KiB; the block cache holds half of the file | 0.02, 0.04 | 3.59, 2.36 |
| 5,000 writes of 4 KiB | 0.20, 0.17 | 0.42, 0.22 |
