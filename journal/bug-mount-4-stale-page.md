# mount-4 (= mount-30): An invalidation makes a lock holder read stale bytes

Status: fixed

The mount tester, a model, had processes increment their own counters in one page. After a neighbor's unlock or merge,
some read the previous value. The kernel copies a write into a cached page and unlocks that before it sends the WRITE.
An invalidation and a READ in that interval cache the old bytes.

Invalidating less often would only narrow the race, and the other fixes need more invalidations. Every writable handle
therefore uses direct I/O, after which the mount can drop the pages before it replies. That would have spread
[mount-5](bug-mount-5-mapping-reverts-write.md), which is fixed with it.

`testReadsBesideUnlocks` failed on the code without the fix, and passes with it. Both scripts pass. Cost: each read of
an `O_RDWR` descriptor is a request to the mount.
