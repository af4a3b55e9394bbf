# Metadata at twice the studio's size

## Problem

A few TB of blocks cannot show 100 million versions, 100 million index rows or a billion references. `test/scale`
generates them. [Scaling](../docs/scaling.md) has the figures.

## Generating

| state | method | CPU time |
| --- | --- | --- |
| catalog | sorted rows ingested as sstables, one goroutine per table; then read back through the client | 1.8 µs per row, about 3 rows per version |
| index | real puts of 1-byte blocks, so that recovery has segments to replay | 17 µs per row |
| trees | each node derived from its block ID when it is fetched | included in the mark |

A put costs the same at 0.5 million rows as at 100 million (17.5 and 17.1 µs), so the index's size is not the cause of
that cost. Each partition is filled in key order, which is kinder to compaction than real traffic.

## Findings

**A new replica of the full catalog would never have caught up at peak load.** A tenth took 69 s, so the whole takes
about 690 s. The leader kept 512 MiB of log for a follower that copies a snapshot: about 370 s of 6,000 commits/s, at an
estimated 240 bytes each. The follower would then have needed another snapshot. The limit is now 1.5 GiB. This is
arithmetic; neither the failure nor the fix was observed. The transfer itself alternates between sender and receiver,
1 MiB at a time, and reading ahead is the next thing to try.

**The sweep read its spool once per 64 MiB of runs.** At 100 million rows in runs of 7 keys that is over 20 passes, by
count. The window is now 256 MiB. The change was not timed by itself.

**Purging a large directory delayed commits by 741 ms,** against a target of 100 ms. The offered 6,000 commits/s were
about all that the catalog could take during that run, so the purge's work became a queue. One batch takes 13 to 23 ms
([data model](catalog-data-model.md)), but batches follow each other with no pause. Not fixed.

## Failed runs

The first full-size fill of the index was stopped at two thirds after 14 minutes, on an 8-core VM whose load average
had reached 80. All benchmarks were then run at once on a 32-core VM with a limit of 190 s. That was a mistake: they
shared one disk and slowed each other, and neither the full catalog's generation nor the full sweep ended in time.
