# Point reads of a large catalog

## Problem

With uniform popularity, a large catalog made a third of a small one's commits, and nobody had profiled it. `BenchmarkUniformCatalogLoad` at `-scale 0.3` has 30 million versions.
On 8 cores of a shared 32-core VM, with the load beside it, one replica made 17,000 commits a second for 366 µs each:

| part | share of the replica's CPU time |
| --- | --- |
| Pebble's point reads, nearly all in the prefetch | 31% |
| compactions and flushes | 33% |
| applier | 7% |
| requests and the rest | 29% |

At the studio's size and rate on 8-core VMs, point reads were 11% and compactions 12% of the leader, and the applier 11%, or 50 µs for each commit.

## Reads

Whole runs varied by a factor of two with the machine's other load, so they decided nothing. These are a thread's CPU time for one random read among 10 million rows in three levels, with the variants interleaved, in two runs:

| µs | present, 256 MiB | absent, 256 MiB | present, 2 GiB | absent, 2 GiB |
| --- | --- | --- | --- | --- |
| `Get` | 24; 20 | 25; 20 | 13; 13 | 13; 13 |
| `SeekPrefixGE` with the last level's filters | 30; 23 | 8; 6 | 16; 16 | 6; 6 |

- **The cache** gains 35 to 47% by itself. It is now a sixteenth of the machine's memory, up to 4 GiB. Without cgo it is on Go's heap: 2 GiB raised the peak from 1.3 to 3 GiB.
- **Wrong guess:** that the filters are a plain gain. The iterator is a fifth slower for a row that exists, and most reads are such. So each table keeps a score of its recent misses, and uses the filters above about one in four.
- **The row cache** grew from 128 to 512 MiB with the block cache. Together they cut point reads in `BenchmarkStudioLog` from 28 to 23 µs for each publish, and left the applier at 62. Most misses there are first reads.
- **The origins of families** were cached for 65,536, and the cache was emptied when full. With 280,000 files its misses took 6% of the leader. It now holds a million; the gain was not measured.

At four times the load, a follower's applier was 68% busy, and read Pebble itself for a quarter of that. Renewals had no prefetch for the results of abandoned transactions, which overload multiplies, and the
prefetch of a purge started too late to stay ahead. The first now has one, and the second also reads the next batch. Neither gain was measured.

## Compactions

A threshold of 8 files in level 0, and a buffer of 64 MiB, lowered their share in runs of 10 s. So short a run only defers the work, so both are unchanged. A larger base level showed nothing.

## Restart

Restarts after the load took from 1 to 20 s. **The earlier guess was wrong:** Pebble's `Open` waits for no compaction. During a slow one the process was computing on about one core, which fits the replay of
the log since the last flush: only appended entries were prefetched, so the applier read each row itself. A batch of 2,048 commands or more is now prefetched too. That gain was not measured.

## What is left

The applier's profile is flat, and a third of it is cache misses in hash tables. At 50 to 62 µs it saturates at 16,000 to 20,000 publishes a second. More needs fewer rows or parallel application.
