# Command timings up to v0.3.0

This was a page of the manual. [Performance](../../docs/internals/performance.md) has the current figures.

- A clone takes the same time at every size: 1.2 to 1.5 ms as `Copy`, and 20 to 23 ms as a command, of which start-up and
  connecting take 15.
- A patch takes the same time at every clone depth. It reads and rewrites the blocks that it touches, so it costs 4 to
  5 ms in a short block and about 30 ms in a full one of 4 MiB.
- `put -r` and `get -r` of small files take about twice as long as `cp -a` with a sync. Their memory does not grow with the
  tree: a million empty files took 48 and 36 MiB.
- The highest RSS below is 177 MiB. `put -r` of files of 2 to 4 MB reaches 197 MiB.

## Method

```sh
go build -o bin/cowstore ./cmd/cowstore
LARGE_TMPDIR=/dev/shm taskset -c 0-7 scripts/time-commands.sh 20GB    # all tables; 7 minutes, 65 GB of disk
go test ./test/calls -bench .                                         # only the library, with a file of 1 GB
```

The figures come from one run of the script on 8 cores of a 32-core AMD EPYC VM with 128 GiB and one ext4 disk. These cores ran
the client, 3 catalog replicas and 6 block servers, with TLS and 4 MiB blocks. The million files were copied on 16 other cores
and a second cluster in memory, at the same time as the 20 GB file.

| input | content |
| --- | --- |
| 1 KB, 20 GB | random bytes |
| sparse | 1 KB after a hole of 300 GB |
| clone 1, clone 1000 | the ends of a chain of 64 KiB files, each a patched clone of the previous one |
| directory | 100,000 files of 1 KB |

The local copies of the directory were on the cluster's disk, and those of single files in memory. The script compares
downloads with their sources (the last GB of the sparse file), and fails if a command's peak RSS reaches 256 MiB. A patch writes
1 KB near the start of the file.

## Commands

Milliseconds from process start to exit. Transfers of whole files, `verify` and the commands on the directory run once; the
others give the median of five runs. Peak RSS is 18 to 32 MiB unless it is stated.

| start-up | ms |
| --- | ---: |
| `version` | 9 |
| `stat /`, `status` | 15 |
| `mkdir` | 19 |
| Python: interpreter, import, `Client()` and `stat` | 117 |

| command | 1 KB | 20 GB | sparse | clone 1 | clone 1000 |
| --- | ---: | ---: | ---: | ---: | ---: |
| `put` | 28 | 69,117 (170 MiB) | 58 | | |
| `put --force`, same content | 21 | 4,790 (177 MiB) | 36 | | |
| `get` | 23 | 11,096 (121 MiB) | 28 | | |
| `get PATH -`, discarded | 23 | 8,814 (114 MiB) | 112 | 26 | 21 |
| `verify --data` | 23 | 11,924 | 42 | 24 | 23 |
| `get --length 1000` | 22 | 34 | 26 | 27 | 27 |
| `clone` | 20 | 20 | 21 | 23 | 22 |
| `patch` | 31 | 57 | 30 | 37 | 36 |
| `diff` | 27 | 27 | 26 | 21 | 23 |
| `history` | 15 | 16 | 16 | 19 | 17 |
| `restore` | 19 | 19 | 19 | 22 | 22 |
| `mv` | 19 | 21 | 20 | 23 | 21 |
| `rm` | 21 | 19 | 21 | 20 | 22 |
| `du --distinct` | 19 | 31 | 24 | 18 | 20 |

The `put` of 20 GB writes all three copies to one disk, at 870 MB/s.

| command on the directory | ms | peak RSS, MiB |
| --- | ---: | ---: |
| for comparison: local `cp -a` and `sync` | 6,741 | 7 |
| `put -r` | 12,832 | 44 |
| `put -r --force`, same content | 3,010 | 34 |
| `get -r` | 15,181 | 38 |
| `get -r`, same content | 3,796 | 30 |
| `ls` | 645 | 38 |
| `ls -r --json` | 677 | 56 |
| `du` | 252 | 27 |
| `du --distinct` | 579 | 55 |
| `verify` | 9,847 | 75 |
| `clone -r` | 1,532 | 19 |
| `mv`, `rm -r`, `restore -r` | 19 to 21 | 20 |
| `audit` | 27 | 21 |
| `catalog backup` | 777 | 23 |

## Go library

Mean milliseconds over at least 100 ms of sequential calls, on a connected client without a data cache. Each change includes its
`Begin` and `Commit`. Small reads take the file's last 1 KB. Calls that only return or change local state, such as `Size` and
`Discard`, are not timed.

| call | 1 KB | 20 GB | sparse | clone 1 | clone 1000 |
| --- | ---: | ---: | ---: | ---: | ---: |
| `Stat` | 0.8 | 0.6 | 0.6 | 0.6 | 0.6 |
| `StatVersion` | 0.6 | 0.6 | 0.6 | 0.6 | 0.6 |
| `fs.Stat` | 0.7 | 0.6 | 0.7 | 0.6 | 0.6 |
| `History` | 0.7 | 0.7 | 0.7 | 0.7 | 0.7 |
| `Open` | 0.6 | 0.6 | 0.6 | 0.5 | 0.5 |
| `OpenVersion` | 0.6 | 0.6 | 0.6 | 0.6 | 0.5 |
| `FS.Open` | 0.6 | 0.6 | 0.7 | 0.6 | 0.6 |
| `Open`, `ReadAt` | 0.9 | 3.1 | 4.6 | 0.9 | 1.0 |
| `Open`, `Seek`, `Read` | 0.8 | 2.8 | 4.4 | 1.0 | 1.0 |
| `Open`, `WriteRangeTo` | 0.9 | 2.6 | 4.3 | 1.0 | 1.1 |
| `Open`, `WriteTo` | 0.9 | 9,115 | 39 | 1.0 | 1.1 |
| `Open`, `ListExtents` | 0.6 | 1.0 | 0.5 | 0.5 | 0.6 |
| `Open`, `ReadDigest` | 0.5 | 0.5 | 0.6 | 0.6 | 0.6 |
| `Open`, `Diff` | 0.9 | 0.6 | 0.6 | 0.6 | 0.6 |
| `Copy` | 1.3 | 1.4 | 1.2 | 1.3 | 1.5 |
| `Clone` | 2.1 | 1.9 | 2.1 | 2.2 | 2.3 |
| `CloneReader` | 1.2 | 1.3 | 1.3 | 1.5 | 1.5 |
| `Clone`, `WriteAt` | 4.2 | 29 | 5.4 | 5.2 | 4.5 |
| `Clone`, `WriteAt`, `Adopt` | 4.6 | 30 | 4.7 | 5.7 | 5.5 |
| `Edit`, `WriteAt` | 5.1 | 32 | 3.6 | 5.1 | 5.4 |
| `Edit(Merge)`, `WriteAt` | 4.6 | 27 | 4.4 | 4.7 | 4.8 |
| `Edit(Rebase)`, `WriteAt` | 4.3 | 26 | 4.1 | 4.4 | 4.6 |
| `Edit`, `WriteAt`, `Flush`, `IsModified` | 5.1 | 28 | 4.0 | 4.5 | 4.6 |
| `Edit`, `ReadAt` | 2.4 | 4.8 | 6.7 | 2.6 | 2.7 |
| `Edit`, `Truncate` | 3.8 | 16 | 2.1 | 4.5 | 4.4 |
| `Edit`, `SaveAs` | 2.3 | 2.2 | 1.8 | 2.3 | 2.0 |
| `Replace`, `Write` | 3.9 | 3.6 | 3.7 | 3.5 | 3.5 |
| `SetAttributes` | 1.2 | 1.2 | 1.1 | 1.0 | 1.0 |
| `Rename` | 1.1 | 1.1 | 1.0 | 1.1 | 1.2 |
| `Remove` | 1.2 | 1.1 | 1.1 | 1.1 | 1.1 |
| `Remove`, `Restore` | 1.1 | 1.1 | 1.1 | 1.1 | 1.2 |

| call on a directory | 1 file | 100,000 files |
| --- | ---: | ---: |
| `Stat` | 0.5 | 0.5 |
| `ReadDir` | 0.5 | 280 |
| `fs.ReadDir` | 1.0 | 330 |
| `Create` and `Remove` of one entry | 2.4 | 2.6 |
| `Rename`, twice | 1.2 | 1.2 |
| `Remove`, `Restore` | 1.2 | 1.2 |
| `CloneDirectory` | 3.7 | 1,809 |

| other call | ms |
| --- | ---: |
| `LoadConfig`, `Dial`, `Stat`, `Close` | 3.5 |
| `GetBlockSize` | 0.0003 |
| `GetLatestVersion` | 0.6 |
| `GetUsage` | 0.7 |
| `ComputeDigest` of 4 MiB | 0.9 |
| `Begin`, `CheckLease`, `Abort` | 0.0015 |
| `Resolve` | 34 |
| `Mkdir` | 6.4 |
| `Symlink` | 1.2 |
| `Create`, `ReadFrom` of 1 KB | 2.7 |
| `Create`, `ReadFrom` of 100 MB | 189 |
| 1,000 new files of 1 KB in one commit | 159 |
| 10,000 `Copy` calls in one commit | 276 |

## Mount and Python

Medians of five runs, in milliseconds. The mount's rows include the start of the program; Python's client is connected.

| operation | 1 KB | 20 GB | sparse | clone 1 | clone 1000 |
| --- | ---: | ---: | ---: | ---: | ---: |
| `cp` within the mount | 11 | 11 | 15 | 12 | 13 |
| `head -c 1000` | 4 | 3 | 5 | 4 | 4 |
| patch by `dd conv=notrunc` | 11 | 22 | 11 | 12 | 10 |
| `rm` | 6 | 5 | 6 | 7 | 6 |
| Python `clone` | 1.9 | 2.2 | 1.8 | 2.3 | 2.0 |
| Python `open`, `read(1000)` | 1.3 | 1.3 | 1.2 | 1.7 | 1.4 |
| Python `patch` with zeros | 4.9 | 17 | 3.0 | 5.4 | 4.3 |

On the directory, Python's `list_directory` 0.9 s. Reading the 20 GB file through the
mount takes 24 s, which is 37% of the library's rate: it also fills 20 GB of page cache. The pages on
[the mount](../../docs/internals/performance.md#the-mount) and [Python](../../docs/internals/performance.md#python) give the rates for smaller files.
