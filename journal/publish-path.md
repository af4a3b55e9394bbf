# The work of one `studio` publish

**Problem.** `studio` ran at a third of the disk's limit. We counted its requests from the servers' metrics, over 5 s of a
closed loop with 64 workers, 16 clients and the default files, on an 8-core VM shared with other work. One run each.

| per publish, with its 6.7 reads | before | after | what remains |
| --- | --- | --- | --- |
| gets | 24.0 | 20.2 | 6.7 reads, about 3.8 blocks that are written in part, and tree nodes |
| lookups | 3.3 | 3.2 | 1 base; the others are the workload's renders, which reopen each file every 5 s |
| puts | 3.7 | 3.5 | 3, and 3 more for each batch of the combiner (0.18) |
| commits and merges | 1.07 | 1.03 | |
| conflicts | 0.10 | 0.04 | mostly strict attempts that lose and then merge, without uploading their data again |
| KB written | 854 | 828 | four blocks in three copies are 786 |

The changes are in [combiner.md](combiner.md#appends) and [tree-format.md](tree-format.md#fanout). The second column also
has fewer hedged gets. Conflicts grew with latency, so the gain is larger under more load. The combiner also keeps the
nodes that it wrote in its whole cache, instead of a thirty-second of it; that was not measured by itself.

## What stops the target

**The disk, when it is throttled.** Creating the default files writes 13 GB, after which the 32-core VM's disk often gives
0.5 GB/s. That is 600 publishes/s.

**Otherwise the CPU,** at about 10 ms per publish and 720 publishes/s on 8 cores (fanout 32). Shares of all processes'
samples, on the shared VM at fanout 256:

| process | share | largest parts |
| --- | --- | --- |
| block servers | 48% | puts 13, sending responses 6, the Go scheduler 5, its monitor thread 5, reading TLS 5 |
| clients | 28% | sending 10, receiving 6; BLAKE3 is 0.3, and all copies in user space 1.7 |
| catalog | 24% | context switches 5, applying entries 2.5, the log 2 |

Hashing, zeroing and allocation in the library were therefore left alone.

**With 4 MiB blocks** a publish writes 49 MB and reads 44 MB, so the disk allows 10 to 39 a second. The workload's ranges
change only about a fifth of those bytes. Storing a partial write as a delta of its block would avoid the rest. It was not
built: each later read of that block would need two gets, and a mark would have to follow data blocks.

## A cold page cache

At 400 publishes/s a cold run had a publish p99 of 1.1 s, with a read p99 of 54 ms. At 100/s on the shared VM, the cold
cache added 0.63 MB of disk reads per publish, which is less than the 0.74 MB served, so read-ahead wastes nothing. At 400/s
reads and writes then sum to 0.6 GB/s, above the throttled disk's rate. Slower puts in turn cause conflicts with appends,
which tripled the p99 of the disk-limited runs in combiner.md. This is an inference: we did not repeat the run at 400/s.

## The age of garbage

`scripts/watch-garbage.sh` bounds the age of unswept garbage during the load, and measures allocated bytes after the files
are deleted. It would miss space that is swept on time but deallocated late during the load. One 8 s run at 100 publishes/s
on 128 MiB files swept 3 cycles, with garbage at most 16.5 s old, and the space was back 11 s after the deletion.
