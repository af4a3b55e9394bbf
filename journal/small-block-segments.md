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

## With the puts that `studio` sends

The runs above put and freed each slice by itself. A publish sends its slices and its tree node in one put. `BenchmarkAgeing` has both forms, with
`studio`'s mix of patches and appends. `TMPDIR` is the loop device.

| seeks on XFS; ext4 | a put's blocks die together | each block is put and dies by itself |
| --- | --- | --- |
| **as above** | **1.87; 1.59** | 3.64; 2.79 |
| a third open segment for puts with no block of 2 MiB, which is punched too | 1.74; 1.56 | 3.63; 2.95 |

Allocated bytes were at most 1.02 times the live bytes. The first column is a better model of `studio`, whose versions are deleted whole, and is no
gain: the store is unchanged. A workload that frees a put's slices at different times lies between the columns, and can miss two seeks.

The third segment was six lines in `selectHead`, and was dropped. The file system presumably still puts short writes into the holes of full blocks. To prevent that,
the store would have to reuse its own dead extents by best fit; see [disk-scheduler.md](disk-scheduler.md#nearer-to-the-roofline).
