# A large catalog after the applier's changes

**The goal** is 100 million names and 300 million versions. **That size has not been measured.** Six runs on a 32-core VM, three each before and after the changes, were all ended by a timeout of 100 s, without output.
They had used 1,300 to 1,600 CPU seconds each, and generating that state takes about 1,000 by extrapolation. Allow ten minutes and 30 GB:

```sh
go test ./test/scale -run '^$' -bench 'Catalog$' -benchtime 1x -timeout 0 -scale 10 -versions-per-file 3
```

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
| 60,000 commits/s, and 25,000 with purges | [The applier](applier-cost.md) takes 40 to 55 µs for a publish with its renewals and purges |
| A replica that joins at the peak | A snapshot is one stream of 0.34 to 0.51 µs a row (`BenchmarkSnapshot`), so 1.1 billion rows take 6 to 10 minutes. The leader keeps 3 GiB of log meanwhile, twice as much as before, which is about 20 minutes. Parallel ranges would shorten it |
| An hourly backup | An increment [reads the whole state and its chain](paced-background-work.md#incremental-backups), and pauses for half of the time: by extrapolation 25 to 40 minutes of a follower's core |
| A full pass over a billion references | Not run |
