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

## Reading the files directly

With 300 million versions, a lookup cost the replica 130 to 290 µs, and a commit 480 to 750. A profile of 60 million versions put one `Get` at 36 µs, of which the system call and the decompression were 7.
The rest builds an iterator for each level, takes the locks and reference counts of the file cache and the block cache, and allocates each block twice. Without cgo those blocks are on Go's heap, and a cache of 4 GiB
holds a quarter of the entries, so it mostly cost collections.

| option | verdict |
| --- | --- |
| A larger block cache | The entries alone are 15 GB |
| Pebble's `sstable.Reader` with a buffer pool | It then reads the index blocks again each time, and its cache is internal |
| `mmap` | A page fault holds one of Go's processors and delays its collector, a disk error is a signal, and the files would count as resident memory |
| Smaller blocks, or no compression | At most 3 µs, for twice the index or 1.7 times the disk. Not tried |
| **Each file's index and filter in flat arrays, and one `pread` into a pooled buffer,** decoded by Pebble's public block readers | Kept |

A set of files is right only if Pebble's memtables are empty and no later batch is in it. So a write buffer now stays in memory until its flush has ended, and each flush or compaction publishes a new set, which an iterator pins.
A randomized test compares it with Pebble's `Get` across range tombstones, snapshots and compactions. The last level lost its filters, and the scores of absent rows were deleted: an absent row now costs what a present one does.
The block cache serves only scans, and shrank to 256 MiB.

By itself (1157d327 against 7a787fa9), with 300 million versions on a 32-core VM, in three alternating runs of 5 s beside a backup:

| | before | after |
| --- | --- | --- |
| the replica's CPU time for a lookup, µs | 292; 193; 130 | 84; 92; 79 |
| the same for a commit | 748; 602; 482 | 293; 282; 341 |
| lookups/s from 16 clients | 56,000; 88,000; 119,000 | 137,000; 96,000; 163,000 |
| commits/s | 12,800; 20,000; 22,800 | 22,200; 24,300; 22,500 |
| peak GiB | 7.4; 10.0; 9.5 | 3.2; 3.4; 3.7 |

**Wrong guess:** 3 to 5 µs for a row. It is about 10, because on these VMs a `pread` of a cached page takes 4 to 6 µs: nearly every cache line that the kernel touches is a miss.
A file's first read loads its whole index, after a readahead of the file's end. That readahead was not measured.
