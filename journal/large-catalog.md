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

## What stands in the way

| aim | obstacle |
| --- | --- |
| 300,000 lookups/s | That needs under 100 µs each on 32 cores. These runs were not profiled |
| 60,000 commits/s, and 25,000 with purges | [The applier](applier-cost.md) takes 40 to 55 µs for a publish with its renewals and purges |
| A replica that joins at the peak | A snapshot is one stream of 0.34 to 0.51 µs a row (`BenchmarkSnapshot`), so 1.1 billion rows take 6 to 10 minutes. The leader keeps 3 GiB of log meanwhile, twice as much as before, which is about 20 minutes. Parallel ranges would shorten it |
| An hourly backup | An increment [reads the whole state and its chain](paced-background-work.md#incremental-backups), and pauses for half of the time: by extrapolation 25 to 40 minutes of a follower's core |
| A full pass over a billion references | Not run |
