# Performance up to v0.3.0

This was a page of the manual. [Performance](../../docs/internals/performance.md) has the current figures.

The main figure is the rate of publishes in the `studio` workload, with TLS and GC running, on one 32-core VM with one disk.
At the default 4 MiB blocks it is **79.1 publishes/s (76.6–95.3), sustained for 60 s,** against 76.7 (74.0–95.1) for v0.2.0 in
[three alternating runs](../cost-of-fixes.md). **The other figures on this page are v0.2.0's,** and were not measured again.

Each figure is the median of three runs, with their range. Runs alternate with v0.1.0, in a closed loop unless a rate is given.
The [journal](../timings-after-slices.md) has the commits, the commands and every run.

| blocks | workload, workers, duration | v0.2.0 | v0.1.0 | ratio |
| --- | --- | --- | --- | --- |
| 4 MiB | `studio`, 16, 60 s | **81.5/s** (77.4–86.3) | 18.3 (16.9–19.4) | 4.5 |
| | peak memory of its 16 clients together | 1,144 MiB (1,084–1,161) | 1,898 (1,788–1,976) | 0.60 |
| | of its largest block server | 305 MiB (301–342) | 297 (290–299) | 1.03 |
| | `publish`, 16, 2 s | 54/s (54–55) | 50 (41–53) | 1.1 |
| | [`put`](../put-protocol.md#waiting-for-memory), 8, 5 s | 532 MB/s (327–581) | 531 (283–567) | 1.0† |
| | its p99 | 2.9 s (2.9–4.0) | 3.7 (3.2–4.3) | 0.8 |
| | `put` for 2 s right after `publish`, **slower** | 487 MB/s (481–500) | 617 (544–626) | 0.79 |
| | `get`, 8, 3 s | 9.8 GB/s (9.7–10.4) | 9.9 (9.3–10.5) | 0.99† |
| | its p99, **a regression** | 179 ms (144–209) | 93 (74–104) | 1.9 |
| 64 KiB | `studio` on 256 MiB files, 64, 43 s | 1,721/s (1,355–1,853) | 841 (779–853) | 2.0 |
| | `publish`, 64, 2 s | 2,013/s (1,723–2,104) | 1,528 (1,485–2,002) | 1.3† |
| | `read`, 64, 3 s, **a regression** | 62,900/s (55,500–66,400) | 71,100 (64,600–72,700) | 0.88 |
| | `clone`, 64, 2 s | 14,900/s (10,400–16,600) | 10,300 (9,300–13,300) | 1.4† |
| | `hot-file`, 200, 2 s after other workloads | 4,857/s (4,500–5,399) | 5,161 (3,048–5,428) | 0.94† |
| | for 5 s on a new cluster, **where v0.2.0 starved writers** | 284/s (255–4,048) | 3,191 (253–4,544) | 0.09† |

† The ranges overlap, so the difference may be noise.

On a new cluster, `hot-file` fell below 300/s with a p99 of 5 s in two of three runs, and in one of v0.1.0's.
Writers now take turns in FIFO order, also across several files and paths. A batch of merges that needs over 20 s can still
lose to other writers, and so can a mount's append over a link that needs that long for two blocks (known issue recorded-50).

`studio` counts only within these latency limits, with 99.9% successful requests and no garbage older than 30 s. No request failed,
and in the 60 s runs garbage was at most 17.5 s old. A closed loop omits the queueing that an open loop at the same rate would add.

| `studio` | publish p99, ms | limit | read p99, ms | limit |
| --- | --- | --- | --- | --- |
| 4 MiB | 685 (638–757) | 3,000 | 21 (21–22) | 500 |
| 4 MiB, six modelled hard disks, 256 MiB files, 9.6 publishes/s for 60 s; one run on 8 cores | 1,500 | 3,000 | 499 | 500 |
| 64 KiB | 91 (85–106) | 500 | 8.9 (7.6–10.5) | 100 |

```sh
BLOCK_SIZE=4MiB DURING_LOAD=scripts/watch-garbage.sh scripts/benchmark.sh "studio --concurrency 16 --duration 60s"
```

## Targets

| measure | target | result |
| --- | --- | --- |
| `studio`, 4 MiB, sustained | 4 times v0.1.0 | met |
| `studio`, 4 MiB, hard disks | 9 publishes/s | met on the disk model, as above, and with 10.0 to 10.3 in virtual time. **Missed** in one run on [capped disks](../capped-disks.md), whose monitor took up to a fifth of the cap: 8.7/s at a p99 of 26 s |
| `studio`, 64 KiB, sustained | 2.5 times v0.1.0 | **missed** over 43 s, and not measured for 60 s |
| [the catalog](#the-catalog) | its rates and latency | **all missed** but a follower's round trips |
| [overload](#overload) | 90% of the peak | **missed** in most runs on real processes, and by far with 2,000 clients |
| `studio` on [many machines](scaling.md) | 6,000 publishes/s | **missed:** a [rehearsal](../full-size-run.md#the-rehearsal-failed) that offered 600/s from 9,000 clients collapsed to 12/s |
| block server memory, 64 KiB | 256 MiB plus the cache, here 32 MiB | met: at most 263 MiB |

**As of v0.1.0,** and not measured again. The peer is SeaweedFS with etcd, [with equal settings](#peers) unless stated.

| measure | target | measured | result |
| --- | --- | --- | --- |
| `get`, 4 MiB | 2 times the peer, or the disk's limit | 1.5 times, from the page cache; one run | **missed** |
| `publish`; `put`, 4 MiB | 90% of the disk's write rate, and as fast as Ceph | 146%; 153% of `dd`, and 1.1; 1.2 times Ceph, with unequal settings | met |
| `publish`, 64 KiB | 2 times the peer, at half its p99 | 2.8 times, at 0.26 of its p99; one run | met |
| | 80% of the disk's write rate | 94%, 119%, 107% of `dd` | met |
| `mix`, 64 KiB | 2 times the peer, at half its p99 | 2.5 times, at 0.50 of its p99; one run | met |
| `read`, 64 KiB | 2.5 times the peer | 1.9 times; one run | **missed** |
| `hot-file`, 200 writers | 15 times etcd on one key | 45 times, with unequal settings; one run | met; **v0.2.0 could starve writers,** as above |
| `studio` with GC | 90% of the rate with GC paused | 107%, 112%, 96% for 10 s, when little garbage is due | met |
| `hot-file --strict` | no starvation; other files unaffected | median 836 ms, maximum 1,078 ms; other files' p99 3.1 ms, against 2.9; one run | met |
| one slow catalog replica | 90% of the rate within 2 s | 91% to 115%; 95%, 93% and 85% if the leader's disk stops entirely | met in 26 of 27 runs |
| one faulty block server | p99 within 2 times | at most 1.6 times; worst round 2.4 | met |

`read` is limited by the CPU time of each call ([read path](../read-path.md)), `get` by copying and checking the bytes
([roofline](../roofline.md)), and `clone` by the applying thread ([catalog headroom](../catalog-headroom.md)).
`studio` at 64 KiB would reach the disk's sustained rate at its target.

Other pages have the figures for [commands](command-timings.md), [the mount](../../docs/internals/performance.md#the-mount),
[Python](../../docs/internals/performance.md#python) and [large clusters](scaling.md).

## Workloads and method

`cowstore bench WORKLOAD` runs against any cluster through the client library, and removes its files afterwards. Data is
new and incompressible, file popularity is Zipf with exponent 1.1, the client's data cache is off, and every byte read is
checked. `--concurrency` is a closed loop. `--rate` is an open loop, with latency counted from the scheduled time.

| workload | operations | default files |
| --- | --- | --- |
| `studio` | 3 publishes to 20 block reads: unaligned patches to a new name, patches and appends in place with `MergeAppends`, new files and deletes | 1,000 clones of two 2 GiB files |
| `studio --aged` | `studio` on files whose every block has been patched 4 times, and which are never replaced | the same |
| `publish` | clone, overwrite 4 whole blocks, commit | 16 of 64 MiB |
| `read` | one random block of an open version | the same |
| `render` | open; read 4 KiB at each end and 8 scattered ranges of 4 to 256 KiB; close. That counts as one read | the same |
| `farm` | `--clients` new clients each connect and read all of one new file, once and at the same time | 1 of 64 MiB |
| `mix` | 3 `publish` to 20 `read` | the same |
| `clone` | a commit without an upload | the same |
| `put`, `get` | whole files | the same |
| `catalog`; `commit`, `lookup` | the catalog's part of `studio`: 3 publishes of holes, without conflicts, to 20 opens that pin for 5 s; either kind alone | 280,000 |
| `save` | `Replace` of a whole file with 4 changes of up to 4 KiB; every other save inserts and removes bytes | the same |
| `hot-file` | each writer patches its own block, in merge mode or `--strict` | one of 64 MiB |

| flag | effect |
| --- | --- |
| `--breakdown` | The milliseconds in each kind of call, with its tries and their failures, for the typical success (the mean of the 40th to 60th percentiles), the slowest 1% and the failures. Overlapping kinds share their time equally. `get-node` and `get-data` are waits for downloads, which readers share, with their retries. `late-start` is the generator's own delay, and "in no call" the client's queues, backoff and computing |
| `--timeline` | The successes, failures, p50 and p99 of the operations that were scheduled in each second |
| `--users DIRECTORY` | The clients take the identities in `DIRECTORY/*.toml` in turn. Each user needs a write grant on `--parent` |

`bench merge FILE...` merges the timelines and breakdowns of many processes, from their `--json` output, its own, or their
`--latency-log` files. With logs, `--from` and `--to` select one phase of a run.

`scripts/benchmark.sh` starts 3 catalog replicas and 6 block servers with a GC cycle every 2 s, and runs workloads on them.
With `DURING_LOAD=scripts/watch-garbage.sh` it also reports the age of garbage and the time until deleted space returns.
Each run had a new cluster, and every acknowledged block is synced on three servers. No answer was wrong, and no request
failed except where stated.

**Hardware.** Servers and clients share one otherwise idle VM: 32 AMD EPYC cores, 128 GiB, Linux 6.18, Go 1.26, and ext4 on one
virtual disk. The host has other tenants, and each section had another VM. Sections "as of v0.1.0" were measured shortly before that
release, on commits from 1434b1e to 346077f, and on 8 cores by `taskset` unless they say 32.

**The disk has two rates.** Six `dd` writers of direct, synced 4 MiB get 1.2 to 2.3 GB/s. After about 12 GB it
[falls to 0.5 GB/s](../store-write-path.md#why-publish-slows-down-after-10-gb), until files are deleted. The runs of 43 and 60 s
are past that point. **The shorter ones are bursts.** Reads come mostly from the page cache.

## Roofline

As of v0.1.0.

| operation | work | limit on 8 cores |
| --- | --- | --- |
| `publish`, 64 KiB | 0.81 MB to disk, 3 puts, 2 catalog calls | disk: 1,500 to 2,800/s in a burst, 620/s sustained |
| `publish`, 4 MiB | 50 MB to disk | disk: 24 to 46/s by `dd`, which understates a burst; 10/s sustained |
| `read`, 64 KiB | 1 call, 1 CRC, the check of the content | CPU: 69,211; 65,878; 72,245/s by `bench/roofline`, a bare `sendfile` server |
| `get`, 4 MiB | the same for 64 times the bytes | CPU: 9.7; 9.9; 9.8 GB/s by the same program |

## Latency against load

As of v0.1.0, on 32 cores: bursts on 256 MiB files, of 5 s at 4 MiB and 6 s at 64 KiB, which end before any garbage is due.
[Each point](performance/latency.csv) is a run, and the lines join the medians. One run at 1,600/s had 238 failed requests.

![Latency of studio against offered load](performance/latency.svg)

```sh
scripts/benchmark.sh "studio --file-size 256MiB --duration 6s --rate 1200"
/usr/bin/python3 python/benchmark/plot_latency.py docs/internals/performance/latency.csv   # needs python3-matplotlib
```

## Small patches

These counts include tree nodes and one copy, and do not depend on the machine. Feature level 1 writes as v0.1.0 does.

| change | uploaded | downloaded |
| --- | --- | --- |
| 100 bytes in one 4 MiB block of a full leaf, empty caches, mean of 100; of 1,000 | 16 KiB; 39 KiB | 16 KiB; 39 KiB |
| the same, appended | 11 KiB; 12 KiB | 11 KiB; 12 KiB |
| a `studio` patch of an aged file of 128 KiB blocks; at level 1 | 2.5 blocks; 4.0 | 1.7 blocks; 3.5 |

```sh
go test ./internal/client/content -run '^$' -bench 'TinyPatch|AgedFile' -benchtime 1000x
```

## Transfers on hard disks

The production client and servers, in virtual time on modelled disks and links, with 4 MiB blocks:

| transfer | result |
| --- | --- |
| reading scattered ranges of 4 to 256 KiB on 6 disks; of blocks written at feature level 1 | 513/s; 113/s |
| reading one file of 4 GiB; of 1 GiB, on 36 disks over 10 Gbit/s | 884 MB/s; 784 |
| reading 256 MiB over 1 Gbit/s; with a round trip of 50 ms; over 10 Mbit/s and 50 ms | 93% of the link; 82%; 92% |
| reading a file on 6 disks; after 3 to 8 patches of 16 KiB to each block | 380 MB/s; 325 |
| [`put`](../put-protocol.md#measurements) to 36 disks over 10 Gbit/s; the target is 500 MB/s (`TestPutRate` in test/harddisk) | 546 and 567 MB/s |
| `put` over 10 Gbit/s on real processes, on a shared 32-core VM; over 1 Gbit/s | **388 MB/s** (367–454); 91% of the link (82–91) |

```sh
go test ./internal/client/content -tags measurements -run ReadRates -v
```

## Saves

Blocks of 4 MiB, one copy, tree nodes included. All but the first row are through the mount.

| save | uploaded |
| --- | --- |
| 2 GB with 4 insertions and deletions: first; twentieth | 88 KiB; 143 KiB |
| a SQLite row; an HDF5 chunk; an EXR with a longer header | 17 KiB; 130 KiB; 21 KiB |
| 115 MiB of OpenUSD: in place; exported with a grown mesh | 68 KiB; 54 KiB |
| 93 MiB of Blender, with a new keyframe | 1.5 MiB |
| 200 concurrent writers of new files | 1.0 bytes per byte, in 381 MiB of memory |

## The mount

`scripts/benchmark-mount.py` alternates with v0.1.0. Its figures are medians of three runs on 32 cores ([every run](../mount-directories.md)).

| measure | target | result |
| --- | --- | --- |
| `ls -l` of 10,000 files, on a heavily loaded 8-core VM | 0.5 s | **8.3 s** |
| `rsync -a` of 4 KiB files; `rm -rf` | 4 times as fast as v0.1.0 | **1.05; 1.6 times** |
| duration of a save, relative to v0.1.0: new, `O_EXCL`, overwritten; at 64 KiB | | 0.90, 1.01, 0.95 |
| at 1 MiB, **a regression** | | 1.15, 1.12, 1.44 |
| at 16 MiB, **a regression** | | 0.97, 1.47, 1.65 |
| at 256 MiB | | 1.07, 1.20, 1.08 |
| without the mount: `put`; `put --force` of 16 MiB, **slower** | | 1.22; 1.51 |

## The catalog

`go test ./internal/catalog/namespace -run '^$' -bench StudioLog -benchtime 100000x` replays a generated `studio` log with 280,000 files
and 10,000 leases. `scripts/benchmark-catalog.sh` measures three replicas; its figures are medians of three short runs on 32 cores that
also generate the load ([profiles](../catalog-headroom.md)).

| measure | target | measured |
| --- | --- | --- |
| CPU time of the applying thread per publish | 30 µs | **44 to 56 µs,** by host |
| p99 of commits beside one of 10,000 clones, in a large catalog, one run | 50 ms | **189 ms** |
| `clone`, 1,024 writers | 50,000/s | **36,900** (34,000–41,600) |
| commits, 1,024 clients | 30,000/s | **20,400** (19,700–24,100) |
| lookups, 2,048 clients | 200,000/s | **139,800** (134,200–162,300) |
| commit p99 at 6,000 commits and 40,000 lookups a second, 10,000 clients | 20 ms | **221 ms** (202–415); 5.9 s on a slower VM |
| `clone`, 64 writers on 8 cores, two runs | 3 times etcd | **1.7 to 1.8** |
| a follower's lookup with 25 ms between replicas, in virtual time | 2.5 round trips | 2.1 |

[With 100 million versions](scaling.md#catalog), the catalog also misses its targets for throughput and for a restart.

## Overload

`studio` in an open loop, on real processes with a timeout of 3 s. Only operations within the latency limits count, and bold figures are below
90% of the peak. Each is one short run, or at 64 KiB the median of three ([details](../overload.md#third-design-priorities-by-the-delay-that-a-request-accepts)).

| disks, blocks | peak publishes, reads/s | offered publishes/s | served to 32 clients | to 2,000 clients |
| --- | --- | --- | --- | --- |
| six modelled hard disks, 4 MiB | 10, 67 in virtual time | 20 | 11.4, **58** | 10.3, **42** |
| | | 100 | 14.3, **54** | **6.2, 12** |
| flash, 4 MiB | 162, 1,091 for 5 s | 200 | 156, 1,317 | **104, 867** |
| | | 1,000 | **108,** 1,255 | |
| flash, 64 KiB | 1,871, 12,409 for 5 s | 4,500 | 1,956, **9,688** | **1,248, 7,** before a fix to the load generator |
| the same on v0.1.0 | | 4,500 | **280, 25** | **1, 1** |

In virtual time, the hard disks serve at least 11.4 publishes and 65 reads a second in all four cases. Beside the load of 100/s, another user's
p99 rises from 329 to 751 ms for a publish, and from 98 to 232 ms for a read.

## A farm, and repair

Blocks are 4 MiB. Each figure is one run unless stated. Farms of 10,000 clients were not measured with larger files.

| measure | result | method |
| --- | --- | --- |
| 10,000 new clients, within 10 s, read one 128 MiB file from 1,200 servers | none fails; median 0.11 s, slowest 0.38 s, against 0.34 s alone; the disks read it twice | virtual time: `go test ./internal/client/content -tags measurements -v -run FarmRates -farm "1200 10000 32 10 384"` |
| `farm`: 300 clients, 16 MiB, 12 servers of 200 Mbit/s | none fails; 75% to 79% of the summed links in three runs, and 64% to 75% with a server killed | `scripts/benchmark-farm.sh` |
| 120 emulated servers of 12 stores download the map, 200 clients start, the leader is killed | no server counts as down; 129 KB for each server | `go test ./test/scale -bench ClusterMap -benchtime 1x -scale 0.1 -commit-rate 100` |
| repair onto one of 36 modelled disks, at 42 publishes/s | 80% of its rate, or 76% with a GC cycle every 2 s; `studio` within its limits | `go test ./test/harddisk -v -run DuringRepair -servers 36 -rate 46 -duration 15s -file-mib 256 -repair-mib 1024 -cycle-interval 2h` |
| one of a server's 12 modelled disks hangs | p99 on the others at most 1.02 times | `go test -tags measurements ./test/harddisk -v -run Neighbours -rate 30 -duration 15s -file-mib 256` |
| seeks for a new block on aged XFS; ext4 | 1.9; 1.6, or 3.6; 2.8 if each block is put and freed by itself | `TMPDIR=EMPTY_3_GIB_FILE_SYSTEM go test ./internal/blockserver/store -run NONE -bench Ageing -benchtime 1x` |

## Peers

As of v0.1.0: SeaweedFS 4.18 with etcd 3.4.16, and Ceph 16.2.15, in three alternating rounds of 4 s. The peers have no TLS.
[bench/](../../bench/README.md) has the commands, and what differs between the systems. At the disk's sustained rate, `publish`
would be limited to about the peer's rate.

| workload, workers | cowstore without TLS | with TLS | SeaweedFS with etcd | Ceph, 64 objects in flight | `dd` just before, MB/s |
| --- | --- | --- | --- | --- | --- |
| `publish`, 64, per s | 2,013; 1,942; 1,909 | 1,561; 1,742; 1,730 | 573; 656; 661 | | 1,688; 1,285; 1,401 |
| p99, ms | 53; 53; 55 | 70; 60; 58 | 244; 188; 267 | | |
| `mix`, 64, publishes/s | 1,495; 1,742; 1,453 | 1,258; 1,215; 1,172 | 509; 469; 566 | | |
| publish p99, ms | 45; 41; 49 | 52; 53; 56 | 121; 138; 114 | | |
| read p99, ms | 10; 7; 9 | 11; 11; 13 | 42; 47; 35 | | |
| `read`, 64, per s | 48,433; 45,848; 46,366 | 34,309; 35,032; 36,433 | 20,015; 20,731; 20,454 | | |
| `clone`, 64, per s | 15,319; 15,701; 14,793 | 15,599; 13,750; 17,198 | 9,054; 7,815; 9,044 | | |
| `hot-file`, 200, per s | 4,817; 3,896; 4,469 | not measured | see below | | |
| `publish`, 4 MiB, 8, MB/s | 718; 726; 652 | 750; 725; 737 | 796; 749; 820 | | 1,531; 1,338; 1,343 |
| `put`, 4 MiB, 8, MB/s | 753; 753; 690 | 795; 687; 706 | 874; 939; 735 | 636; 692; 627 | 1,575; 1,217; 1,349 |
| `get`, 4 MiB, 8, MB/s | 9,515; 10,454; 11,347 | 4,559; 3,797; 4,118 | 6,237; 6,472; 7,021 | 3,460; 3,935; 3,528 | |

cowstore selects Reno on loopback, and runs development nodes under `SCHED_BATCH`. Above, the peers had the kernel's default BBR in the
first round, and Reno in the others. These single pairs, on another VM, give the peer both settings, by
`sysctl net.ipv4.tcp_congestion_control=reno` and `chrt -b 0`:

| workload | cowstore without TLS | SeaweedFS with etcd | ratio |
| --- | --- | --- | --- |
| `publish`, per s; p99 | 2,051; 57 ms | 726; 221 ms | 2.8; 0.26 |
| `mix`, publishes/s; p99 | 1,521; 49 ms | 612; 98 ms | 2.5; 0.50 |
| `read`, per s | 43,256 | 23,103 | 1.9 |
| `get`, MB/s | 9,833 | 6,688 | 1.5 |
| `hot-file`, per s, with neither setting for the peer | 5,625 | 124 | 45 |

## Faults

As of v0.1.0.

**A block server.** `mix` with TLS peaked at 1,104, 1,091 and 1,210 publishes/s. These are 6 s runs at 70% of the median, with
`scripts/degrade-server.sh` or `scripts/replace-disk.sh`. No request failed.

| one block server | publish p99, ms | read p99, ms |
| --- | --- | --- |
| healthy | 40; 27; 33 | 8.1; 7.4; 7.9 |
| killed | 29; 35; 31 | 7.7; 6.7; 6.2 |
| paused | 41; 66; 31 | 12.3; 10.7; 7.2 |
| stopped for 180 ms of every 200 | 33; 57; 44 | 12.2; 13.4; 10.7 |
| restarted with an empty disk, and repaired in 8 to 10 s | 46; 45; 46 | 14.7; 12.9; 11.2 |

**A catalog replica.** `go run ./test/faults measure --dir /dev/shm` ([method](../../docs/internals/testing.md)) runs a closed loop of 590 to 820 commits/s.
The data was in memory, so that the disk's varying rate does not count, and the VM's other cores ran other benchmarks. No call failed.

| fault | longest gap between commits | rate after 2 s, relative to before |
| --- | --- | --- |
| none | 23 ms | 103%; 101%; 100% |
| leader killed | 511 ms | 112%; 112%; 105% |
| leader paused | 558 ms | 110%; 99%; 108% |
| leader's disk stalled | 1,180 ms | 95%; 93%; 85% |
| 10 ms added to the leader's syncs | 23 ms | 91%; 92%; 99% |
| 50 ms added to the leader's syncs | 63 ms | 102%; 99%; 112% |
| leader's network delayed by 25 ms | 128 ms | 103%; 96%; 95% |
| leader at a tenth of its CPU | 112 ms | 107%; 99%; 97% |
| follower's disk stalled | 25 ms | 99%; 106%; 98% |
| 50 ms added to a follower's syncs | 22 ms | 95%; 102%; 115% |
| follower's network delayed by 25 ms | 32 ms | 106%; 98%; 91% |
| follower at a tenth of its CPU | 25 ms | 106%; 93%; 104% |
