# Small blocks and file system fragmentation

Slices make blocks of every length. Punching them out leaves short free extents, from which the file system builds the next 4 MiB block.

One store was aged on a loop device of 3 GiB (2 GiB in the first row), 93% full, for five turnovers. Each 4 MiB block came with a tree node and ten
shorter puts, and blocks died at random. The table has the seeks to read a new 4 MiB block, from its extent map. One run each.

| design | puts up to 128 KiB: XFS; ext4 | bytes moved per byte put | puts up to 1,170 KiB, as in `studio` | bytes moved |
| --- | --- | --- | --- | --- |
| one segment, every page punched | 5.5; 6.4 | 0.01 | | |
| separate below 256 KiB | 1.1; 2.4 | 0.23 | 2.8; 6.0 | 0.02 |
| below 512 KiB | | | 2.9; 5.4 | 0.04 |
| below 2 MiB | | | 1.7; 2.1 | 3.0 |
| **below 256 KiB, and `fallocate` of each large write's exact length** | **1.1; 1.0** | 0.22 | **2.6; 2.6** | 0.02 |

Allocated bytes were at most 1.04 times the live bytes in every row.

The 2 MiB limit comes nearest to two seeks for `studio`'s lengths, but reads and writes each byte three more times. Puts' transfers take 15% of
the disks' time at the peak, so that would add 90%. The 0.6 seeks above the target cost 6 ms of a 62 ms read. Preallocating whole segments was known
not to help; the exact length does.

No format changes, so it needs no feature level: recovery already replayed every unsealed segment. A segment has no kind either. Short dead
extents are simply never punched, and the existing bound on waste compacts them. A put that has any large block goes whole to the large segment,
because splitting it would double its seeks; compaction separates its small blocks later. The ageing runs had no such mixed puts.
