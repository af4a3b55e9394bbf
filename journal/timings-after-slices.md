# Timings after slices, forwarding, reservations and relays

**Question.** What did these changes gain over v0.1.0 (92efd84), and did any workload regress?

Each series had its own otherwise idle VM of 32 AMD EPYC cores and one disk. Runs alternated, v0.1.0 first, with TLS and no warm-up.
Each commit ran its own `cowstore bench` and `scripts/benchmark.sh`. Cells list the runs in order. No run had an error or a mismatch.

## Bursts, on bdd4607

```sh
BLOCK_SIZE=4MiB scripts/benchmark.sh "publish --concurrency 16 --duration 2s" {put,get}" --concurrency 8 --duration 2s"
scripts/benchmark.sh "studio --file-size 256MiB --concurrency 64 --duration 5s" \
	{publish,read,clone}" --concurrency 64 --duration 2s" "hot-file --concurrency 200 --duration 2s"
```

| blocks | measure | v0.1.0 | bdd4607 |
| --- | --- | --- | --- |
| 4 MiB | `publish`, per s | 33.7; 52.4; 37.8 | 48.6; 44.0; 45.2 |
| | p99, ms | 631; 491; 634 | 771; 612; 505 |
| | `put`, MB/s | 619; 523; 874 | 580; 653; 629 |
| | p50, ms | 897; 715; 586 | 650; 607; 657 |
| | p99, ms | 1,056; 1,911; 1,011 | **2,337; 2,374; 2,890** |
| | `get`, MB/s | 7,127; 9,354; 9,359 | 8,556; 7,854; 9,726 |
| | p99, ms | 111; 82; 83 | 95; 130; 92 |
| | largest block server, MiB | 288; 277; 310 | 301; 305; 340 |
| 64 KiB | `studio`, publishes/s | 1,548; 1,474; 1,555 | 2,142; 2,327; 2,362 |
| | publish p99, ms | 66; 103; 76 | 67; 66; 52 |
| | read p99, ms | 9.5; 7.5; 6.3 | 9.2; 7.6; 6.9 |
| | `publish`, per s | 1,528; 2,002; 1,485 | 2,013; 2,104; 1,723 |
| | p99, ms | 142; 49; 143 | 46; 44; 53 |
| | `read`, per s | 58,311; 66,027; 71,332 | 52,795; 64,431; 63,868 |
| | p99, ms | 4.8; 4.2; 3.7 | 5.4; 4.1; 4.3 |
| | `clone`, per s | 9,321; 13,285; 10,349 | 10,370; 16,611; 14,942 |
| | p99, ms | 41; 10; 45 | 22; 9; 17 |
| | `hot-file`, per s | 5,161; 5,428; 3,048 | 5,399; 4,500; 4,857 |
| | p99, ms | 86; 80; 818 | 95; 154; 102 |
| | largest block server, MiB | 179; 192; 194 | **247; 251; 246** |

- The p99 of `put` regressed. A run has only 20 to 30 puts, so that is the slowest one, and it lasted about the whole run.
  These runs do not show the cause.
- A block server's peak memory rose by 55 MiB at 64 KiB.
- The medians of `get`, `hot-file` and `read` fell by 9%, 6% and 3%, all within the range of v0.1.0. `read` was lower in each pair.

## Sustained `studio` at 4 MiB, on 2362a8e

```sh
BLOCK_SIZE=4MiB DURING_LOAD=scripts/watch-garbage.sh scripts/benchmark.sh "studio --concurrency 16 --duration 60s"
```

| measure | v0.1.0 | 2362a8e |
| --- | --- | --- |
| publishes/s | 14.6; 14.7; 18.1 | 70.7; 92.5; 88.3 |
| publish p50, ms | 686; 710; 484 | 77; 60; 68 |
| publish p99, ms; the limit is 3,000 | 2,929; 2,984; **3,158** | 618; 609; 596 |
| reads/s | 98; 100; 119 | 468; 609; 585 |
| read p99, ms; the limit is 500 | 314; 318; 197 | 43; 24; 23 |
| GB uploaded by the clients, before forwarding makes three copies | not counted | 15.1; 19.8; 19.0 |
| GC cycles swept | 25; 25; 26 | 28; 29; 28 |
| maximum age of garbage, s | 17.5; 17.5; 17 | 17; 17.5; 17 |
| from deletion until all space is reclaimed, s | 12; 11; 12 | 10; 11; 10 |
| largest block server, MiB | 293; 295; 296 | 267; 269; 276 |
| the process of the 16 clients, MiB | 1,688; 1,629; 1,899 | **3,027; 3,347; 3,250** |

The host was contended in this series. The virtual CPUs waited 222, 58 and 23 s in all during the 85 s rounds of v0.1.0, and 620, 201
and 174 s during the 141 s rounds of 2362a8e, which include the workloads below. In a round of bursts they waited at most 14 s.
The round with the longest wait was the slowest.

## Hard disks and the catalog, on 2362a8e

v0.1.0 has neither the disk model nor these catalog workloads.

```sh
BLOCK_SIZE=4MiB CLUSTER_FLAGS=--hard-disks scripts/benchmark.sh "studio --file-size 256MiB --clients 32 --rate 8 --duration 20s"
scripts/benchmark.sh {commit,lookup}" --clients 1024 --concurrency 1024 --duration 5s"
```

| operation | per s | p50, ms | p99, ms | cores of the three catalog replicas |
| --- | --- | --- | --- | --- |
| publish on hard disks | 7.5; 7.5; 7.5 | 261; 285; 277 | 1,164; 1,143; 1,250 | 0.3 |
| read on hard disks | 53.8; 53.7; 53.8 | 71; 72; 71 | 265; 250; 276 | |
| `commit` | 14,935; 16,438; 15,783 | 59; 56; 56 | 248; 185; 212 | 9.9; 10.9; 11.1 |
| `lookup` | 45,492; 63,830; 64,066 | 16; 13; 12 | 101; 56; 70 | 13.1; 12.1; 13.1 |

`--rate 8` offers 61.3 operations/s, and the hard disks completed that many, so 7.5 is not their limit.

**Not measured:** `studio` at 64 KiB for 60 s, an open loop on flash, hard disks at 9 publishes/s or for 60 s, 10,000 clients,
the peers, faults, and many machines.

## `studio` at 64 KiB for 43 s, on cae324c

`scripts/benchmark.sh "studio --file-size 256MiB --concurrency 64 --duration 43s"`, on a contended host: the virtual CPUs waited 65 to 281 s in each run.

| measure | v0.1.0 | cae324c |
| --- | --- | --- |
| publishes/s | 853; 841; 779 | 1,355; 1,853; 1,721 |
| publish p50; p99, ms | 45, 231; 46, 250; 49, 281 | 26, 106; 18, 85; 20, 91 |
| read p99, ms | 12.5; 10.3; 11.7 | 10.5; 7.6; 8.9 |
| ms of CPU for each publish | 15.1; 14.0; 14.6 | 11.1; 9.8; 9.8 |

The ratio is 2.0, against 1.5 in bursts, where the disk does not yet limit v0.1.0. The target of 2.5 needs 2,100/s.

At 1,750/s, a publish with its reads makes 12 gets, 4.1 puts, 3.8 lookups, 1.5 syncs of stores and 1.3 of logs, and writes 238 KB. In a profile of the client on 8 cores,
system calls take 22%, TLS ciphers 7%, allocation 9%, the workload's check 5%, and building slots and nodes under 10%. In the block servers,
puts take 36%, inline gets 23%, and the Go scheduler with its monitor thread 20%. No function exceeds 6% but the context switch.

| limit | publishes/s |
| --- | --- |
| 32 cores at 9.8 ms | 3,200 |
| the disk's sustained 0.5 GB/s at 238 KB, without its index and logs | 2,100 |
| measured for 5 s with 64 workers; with 256 (single runs, the first under the profiler) | 1,748; 1,992 at a p99 of 906 ms |

So the target is at the sustained disk's roofline. We first blamed the 64 workers, but four times as many gain 14% and leave 12 cores idle. The servers spend 4.8 ms on a put and
25 ms on a merge, so the most popular file's merges are the likely limit of a burst. Nothing was built for either. Fetching a path's nodes in one call would rarely apply,
because the nodes of one path come from different puts and so lie in different partitions.

## Sustained `studio` again, and `hot-file`, on fd79377

```sh
BLOCK_SIZE=4MiB DURING_LOAD=scripts/watch-garbage.sh scripts/benchmark.sh "studio --concurrency 16 --duration 60s"
scripts/benchmark.sh "hot-file --concurrency 200 --duration 5s"
```

This host was quiet: the virtual CPUs waited at most 2.4 s in a round.

| workload | measure | v0.1.0 | fd79377 |
| --- | --- | --- | --- |
| `studio` | publishes/s | 16.9; 18.3; 19.4 | 86.3; 81.5; 77.4 |
| | publish p50, ms | 556; 504; 475 | 67; 74; 82 |
| | publish p99, ms | **3,265**; 2,736; 2,789 | 638; 757; 685 |
| | reads/s | 113; 119; 128 | 568; 535; 511 |
| | read p99, ms | 282; 153; 183 | 21.4; 21.3; 22.3 |
| | GC cycles swept | 25; 26; 25 | 28; 28; 28 |
| | maximum age of garbage, s | 17.5; 17.5; 17 | 17; 17; 17.5 |
| | from deletion until all space is reclaimed, s | 10; 12; 13 | 11; 11; 11 |
| | the process of the 16 clients, MiB | 1,788; 1,898; 1,976 | 1,144; 1,084; 1,161 |
| | largest block server, MiB | 297; 290; 299 | 305; 342; 301 |
| | largest catalog replica, MiB | 61; 75; 66 | 89; 84; 82 |
| `hot-file` | commits/s | 3,191; **253**; 4,544 | **284; 255**; 4,048 |
| | p50, ms | 39; 4.7; 44 | 4.0; 4.6; 40 |
| | p99, ms | **1,995; 5,009**; 76 | **5,018; 5,022**; 74 |
| | cores of the clients | 2.4; 0.3; 3.7 | 0.3; 0.4; 3.4 |
| | cores of the catalog | 2.0; 2.4; 1.8 | 2.4; 2.5; 1.9 |

**The ratio of `studio` is 4.5, not the earlier 6.0.** v0.1.0's median is 24% higher than on the contended host. Ours is 8% lower, within the earlier range.
The two series had different VMs, so they neither show nor exclude a regression since 2362a8e. The clients' memory is down from 3.2 GiB ([cause](client-memory.md#large-buffers-and-many-processors)).

**`hot-file` has two states, in both versions.** In the slow one, the rate is what one writer makes at 4 ms a commit, and the slowest commits last the whole run.
v0.1.0's first run seems to have left that state after 2 s. The earlier runs followed other workloads on the same cluster, and none stayed in it. The p99s of 0.8 s
above and of 1.3 s in [catalog-headroom.md](catalog-headroom.md) may have been short episodes.

The cause is unconfirmed, and nothing was changed. The guess: only a committed batch [marks a version as contended](combiner.md#the-mark-moved-into-the-version). Until then the writer that won
the first race keeps committing strictly, and each of its commits voids the batch of the other 199, which takes longer than 4 ms to fold. That would explain the catalog's CPU time.
