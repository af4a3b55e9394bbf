# A large catalog after the applier's changes

## 100 million names and 300 million versions

One replica and the load shared an otherwise idle 32-core VM. Popularity is uniform, each file is a family of its own, and each measurement lasts 5 s, from cold caches: no steady state.
Before (dc684ffe) and after (f7fa29d9) alternated. Generating the state takes 75 to 130 s, so a first attempt with a timeout of 100 s gave nothing.

```sh
go test ./test/scale -run '^$' -bench UniformCatalogLoad -benchtime 1x -timeout 0 -scale 10 -versions-per-file 3
```

| run | seconds that the VM's CPUs waited for its host | commits/s | lookups/s | peak GiB | restart |
| --- | --- | --- | --- | --- | --- |
| goal | | 25,000 | 300,000 | 16 | 10 s |
| before | 85 | 16,173 | 10,559 | 7.6 | 8.2 s |
| | 173 | 21,569 | 80,138 | 9.0 | 13.2 s |
| | 931 | 12,367 | 36,400 | 5.8 | 7.7 s |
| after | 4 | **27,231** | 118,490 | 9.7 | 1.0 s |
| | 641 | 10,330 | 46,426 | 5.8 | 1.1 s |
| | 1,339 | 9,989 | 34,078 | 4.8 | 0.5 s |

The restart is shorter in every run. **The commit rate is undecided: its median fell,** from 16,173 to 10,330, and only the run on a quiet host meets the goal. The rates follow the host's other tenants, but
the second run after the changes is slower than the third before them, which waited longer. If that is real, suspect the huge pages, whose faults can wait for the kernel to compact memory, and the larger write buffers.
Lookups miss the goal in every run, at 132 µs of CPU time each in the best.

## A tenth of the versions

One run of `BenchmarkCatalog` at `-scale 0.3`: 3 million names and 30 million versions, each file in a family of its own. The replica, the block servers and the load shared 8 cores of a 32-core VM at a load average
of 40 to 55, so the rates say little about a replica on 32 cores.

| measure | goal | result |
| --- | --- | --- |
| commits/s, with uniform popularity | 25,000 | 11,600: 81% of a small catalog's, where 100 million versions had 32% |
| lookups/s | 300,000 | 62,100: 89% of a small catalog's |
| peak memory | 16 GiB | 8.5 GiB; 9.7 while it served a snapshot |
| restart after SIGKILL | 10 s | 2.5 s |
| commit p99 at 6,000/s, alone | | 62 ms |
| beside the purge of 300,000 files (22 s) | twice that | 46 ms |
| beside a joining replica (76 s) | | 36 ms |
| beside a commit of 10,000 files | | **164 ms** |

The control is itself disturbed, so the last three rows show no more than that the first two did no visible harm. A backup and a state check were not timed beside commits.

Go let garbage double the caches, which take up to 6 GiB. The heap now has a soft limit of 14 GiB on such a machine. Its effect was not measured.

## After the direct reads of Pebble's files

[Point reads](catalog-point-reads.md#reading-the-files-directly) and [the applier](applier-cost.md#with-300-million-versions) have each change. The generated rows now have checksums and level 3's fields, 36 GB in all,
and a tenth are in one family. **They still flatter the replica:** the old versions have no past entries or change records, and with `retention=0` a purge finds its version in a cache. The page cache is warm.

```sh
go test ./test/scale -run '^$' -bench UniformCatalogLoad -benchtime 1x -timeout 0 -scale 10 -versions-per-file 3 -cache-directory DIRECTORY
```

One replica and its load shared a 32-core VM that ran nothing else. Forwarded lookups are sent as 8 proxies would send them, but without the proxies' own work.

| three runs, periods of 5 s | goal | 22685e15, 1,024 in flight | bf4670df, 2,048 in flight, after a warm-up |
| --- | --- | --- | --- |
| commits/s, in two consecutive periods | 25,000 | 25,000, 32,300; 33,300, 24,800; 31,400, 26,000 | 36,300, 35,400; 37,400, 34,800; 30,300, 32,200 |
| purges/s in those | as many | not counted | 33,900, 28,200; 41,000, 40,000; 40,900, 18,900 |
| forwarded lookups/s | 300,000 | 250,000; 252,000; 258,000 | **256,000; 261,000; 258,000** |
| lookups/s from 16 clients of the library | | 159,000; 159,000; 164,000 | 155,000; 160,000; 159,000 |
| µs of CPU time for a lookup, replica and load: forwarded; direct | | 46 and 34; 75 and 74 | 47 and 36; 76 and 74 |
| peak GiB; restart, s | 16; 10 | 2.9; 2.1 | 3.6; 3.3 |

Fifteen seconds of commits are no steady state for Pebble's compactions. **The lookups miss the goal. Wrong guess:** that the requests in flight bounded them. Twice as many changed nothing, and 11 cores stay idle,
so something is serial. It was not found. Candidates are the one reader of each of the 8 connections, the read barrier's wake-ups, and the load's own recorder. Locks have 6% of the replica's samples.

## Three replicas at 6,000 commits a second

`BenchmarkCatalogGroup` at bf4670df, with 100 million versions and uniform popularity. All replicas shared one 32-core VM and its disk. The backup and the joining replica wrote to memory, in place of another machine's disk. One run each.

| beside the commits | took | their p99, ms | control | ratio; 2 is allowed |
| --- | --- | --- | --- | --- |
| a joining replica | 100 s | 13.3 | 10.3 | 1.3 |
| state checks after it, at 12 times the usual rate | 6 s of them. A whole pass takes hours by design | 13.3 | 10.3 | 1.3 |
| the purge of 10 million files | **stopped after 15 s** and about 200,000. All would take 12 to 17 minutes | 12.4 | 9.3 | 1.3 |
| a full backup of **12 million** versions | 55 s. So 100 million would take 8 minutes | 13.0 | 8.3 | 1.6 |
| a commit of 10,000 files | 0.25 s | 19.2 | 9.3 | **2.1** |
| evicting the tables from the page cache | 11 s | 183 | 9.3 | **20;** the slowest took 214 ms |

No commit failed. The first 6 s after a start had a p99 of 220 to 270 ms. The likely cause is that each file's first read loads its index, which a background load would avoid.

## Scanning a snapshot in parallel

One iterator of Pebble was the limit of a join, and half of a backup's time. Now a quarter of the cores, at most 6, each encode the range of one file, and the stream has the same bytes as before.
With 3 million versions and 3,000 commits/s on a loaded machine, in one run each, a join fell from 11.7 to 6.3 s, and a backup from 24 to 14 s. Increments still use one iterator.

## What stands in the way

| aim | obstacle |
| --- | --- |
| 1,000,000 lookups/s | That is 32 µs for both ends on 32 cores, and a forwarded one takes 80. Of the replica's 46, the row takes 11, the rest of the lookup 10, and the request's own path 25: a goroutine, eight wrappers, five locks and its allocations. One request for many lookups would leave about 22 |
| 60,000 commits/s | [The applier](applier-cost.md#what-stands-in-the-way) takes 26 to 35 µs. With its client, a commit also takes 400 µs of CPU time, which allows 80,000 |
| 4 times etcd | [CPU time and rounds](clone-against-etcd.md) |
| A replica that joins at the peak | 300 million versions would take 5 minutes. The leader keeps 3 GiB of log meanwhile, which is about 20 |
| An hourly backup | An increment [reads the whole state and its chain](paced-background-work.md#incremental-backups), and pauses for half of the time: by extrapolation 25 to 40 minutes of a follower's core |
