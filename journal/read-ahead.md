# Read-ahead by bytes, following progress

**Problem.** Windows held whole blocks in a pool of 48 MiB, which 40 open files overflow. One file's 32 MiB spanned two
partitions, too few disks for 10 Gbit/s, and took 27 s over 10 Mbit/s.

## Design

A load is now any set of spans of one block. A read joins the loads that cover parts of it, and requests the rest. A window still
holds only references, so it cannot return wrong bytes.

- A run is expected to double. From 512 KiB, or 256 KiB at the start of a file, it loads 4 MiB ahead. Doubling alone would
  cost a frame of 4 MiB six seeks, and an earlier jump would take a tile that the kernel splits in three for a scan.
- The bytes in flight, and the distance ahead, are bounded by 8 MiB plus the downloads of the last 250 ms. Requests do not shrink
  with the rate, which would add seeks to an overloaded disk. They shrink only with a file's share of the pool.
- A slot's request includes the next slot's slices of the same blocks, so a shifted file costs one seek for each block.

Two guesses were wrong, in a test of 40 files read in turn with a small pool. Evicting a window after one idle second downloaded 14 times the
bytes when a turn took two seconds, so the timeout now grows with the pauses that a window has seen. Keeping 8 reads behind each reader, for reordered
requests, filled the pool and took 1,899 requests; they are now kept only while a read is missing or concurrent, and it takes under 1,280.

Bytes received for each byte read through a real mount, with the kernel's read-ahead at 128 KiB and at 1 MiB:

| 40 files of 12 MiB | 128 KiB | 1 MiB |
| --- | --- | --- |
| in turn, in reads of 64 KiB; of 1 MiB | 1.00; 1.00 | 1.00; 1.02 |
| in turn, stopping at 6 MiB | 1.34 | 1.34 |
| the ranges of `render` | 1.08 | 1.08 |

Python's buffer fetched 64 KiB after a seek and then four times as much. `read` and `readinto` now pass it their size.

## One reader on 36 hard disks

Modelled disks of 100 MB/s and 10 ms, a link of 10 Gbit/s, 2 GiB that cycle through 96 blocks, virtual time.

| design | MB/s |
| --- | --- |
| pool of 128 MiB | 703, 694, 678 |
| 192 MiB | 666, 766, 788 |
| 256 MiB | 823, 809, 873 |
| 256 MiB, and the downloads of 500 ms | 853, 917, 893 |
| 128 MiB, and the writer separates neighbouring batches (kept) | 822 to 922 in 8 runs |

A reader consumes in order, so the busiest disk of its window sets the rate, and 8 random partitions nearly always share one.
A larger pool would break the client's bound of 256 MiB. The writer instead keeps 8 random draws, and takes the one that overlaps least with its
last 7 batches. No draw is discarded, so stores keep their shares. Files that v0.1.0 wrote stay at the first row.

A slot of 4 blocks costs three more seeks, 82 ms against 52, so busy disks allow 63% of a fresh file's rate. With 2, 3 and 4 blocks in
every slot, 6 disks gave 82%, 72% and 69%. Only a writer that keeps fewer blocks in a slot, or small blocks in memory, can raise that.
