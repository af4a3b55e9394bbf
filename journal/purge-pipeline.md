# The time of a purge

**Problem.** `purge` of a million files [took 99 s](snapshots.md), with 29 µs of CPU time for each. The leader scanned a page, and then proposed its 16 batches one after the other. The applier spent 60% of its time in reading
the rows of versions, roots and locations from Pebble.

Three batches are now in flight, each with whole files, because a file's versions must be retired oldest first. The prefetch reads their rows during replication.

Three replicas on 12 cores of a shared 32-core VM, at a load average of 50 to 70. Single runs, alternating:

| files | before | after | a follower's applier, before; after |
| --- | --- | --- | --- |
| 300,000 | 8.9; 13.0 s | 7.8; 11.8 s | 5.6, 6.8 s; 4.9, 6.7 s |
| 1,000,000 | 39 s | 29 s | 17 s; 12 s |

The rest of the way from 99 s is the faster point reads, and perhaps the machine's load. The small state gains little, because the prefetch is off until the state outgrows the write buffer.
With a log entry of 12 ms, as at full size, the rounds alone fall from 47 s to 16 s by arithmetic.

**Not built:** scanning the next page meanwhile, which would save about 10 s. The scan is also the pause in which a slower follower catches up, and without it the appliers would be saturated for the whole purge.
