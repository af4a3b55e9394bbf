# Commands and calls on large inputs

[The timings](measurements/command-timings.md) put each operation in one row, with small and large inputs side by side. No
library call turned out to grow with file size, clone depth or directory size beyond the data that it returns or copies. The
gaps were in tree transfers and in the mount. "Idle" below means 8 cores of an idle 32-core VM that ran the whole cluster.

A wrong guess came first: `get -r` of 100,000 files seemed to need 93 to 133 s. That was mostly the overloaded machine. Idle,
the same code copied 20,000 files in 4.5 s, a rate of 22 s for 100,000.

## Memory of a tree transfer

The plan held about 1 KB for each file. It cannot simply be streamed, because exit code 4 promises that `put -r` found its
conflict before the first commit.

| option | outcome |
| --- | --- |
| smaller entries | not built: it only moves the limit |
| walk twice, to check and then to upload | not built: a rerun would hash every file twice, or skip a file that appeared between the walks |
| write the plan to an unlinked temporary file | chosen, for both directions. It needs a writable `TMPDIR` |

One large directory was also held twice, as local names and as a map of stored entries. Local names now come 65,536 at a time,
and the `Open` that a comparison needs anyway replaces the map. That adds a lookup for each new file in an existing directory.

| peak RSS, MiB | `put -r` | rerun | `get -r` |
| --- | --- | --- | --- |
| 100,000 files, before | 100 | 132 | 91 |
| 100,000 files | 44 | 34 | 38 |
| 1,000,000 empty files | 48 | not measured | 36 |

The worst input was not many files but medium ones, which fill the transfer's budget while the Go runtime lets the heap double.
`put -r` of 2 MB files reached 238 MiB, and a rerun on 4 MB files 232 MiB. A soft memory limit of 192 MiB brought the first to
197 MiB, and pooled comparison buffers the second to 109 MiB.

## Speed of `get -r`

Each file must be durable before it gets its name. Single idle runs on 20,000 files of 1 KB, on ext4 without a journal:

| variant | seconds | client's system CPU seconds |
| --- | --- | --- |
| for comparison: `cp -a` and `sync` | 1.43 | 1.1 |
| before: each file synced and renamed by itself | 4.50 | 9.3 |
| **chosen: write 256 files, sync them 16 at a time, then rename them** | 3.12 | 7.4 |
| 64 syncs at a time | 2.96 | 7.1 |
| one `syncfs` instead of the syncs | 2.84 | 5.6 |
| `syncfs` before the syncs | 2.82 | 6.1 |
| 256 downloads at a time instead of 64 | 2.87 | 7.2 |
| the chosen code, into tmpfs | 2.03 | 3.4 |

We expected much more from `syncfs`. For 9% it would wait for every other program's dirty data, and it does not reach an
ordinary FUSE server. The tmpfs row shows what remains: two requests for each file, and the calls that create and rename it.
`put -r` is as fast as before (2.25 s against 2.37 s).

More concurrency also took a rerun of `put -r` from 0.83 to 0.45 s, so commit 4671f06 ran 128 files at a time. `put -r` of
1.1 MB files then used 230 MiB instead of 155, and 50ed500 reverted it.

A large download now starts its writeback every 8 MiB. For 1 GB that gave 3.08 and 3.23 s against 3.24 and 3.31 s, which is
barely a gain: the client spent 3.5 s in the kernel either way, so the disk was not the limit here.

## Reads through the mount

The kernel reads 128 KiB ahead on a FUSE mount, so the application and the mount mostly take turns. Idle, `dd` of 1 GB, three runs:

| variant | seconds |
| --- | --- |
| `cowstore get`, discarded (one run) | 0.56 |
| default | 2.53, 0.71, 0.68 |
| requests of 64 KiB, so that two are in flight | 0.79, 0.68, 0.70 |
| requests of 32 KiB | 0.92, 0.91, 0.97 |
| fewer threads, `GOMAXPROCS=3` | 0.86, 0.91, 0.92 |
| **chosen: `read_ahead_kb` of 1024** | 0.65, 0.62, 0.55 |
| `read_ahead_kb` of 4096 | 0.65, 0.60, 0.57 |
| `O_DIRECT` | 0.63, 0.56, 0.57 |

[An earlier trial](mount-inodes-and-saves.md) on a loaded machine had missed this gain. In `BenchmarkSequential`, alternating,
the median went from 1,213 to 1,277 MB/s with 4 MiB blocks, which is within the noise, and from 857 to 1,131 MB/s with 64 KiB.
Only root may change the setting. Pushing pages with `FUSE_NOTIFY_STORE` would work for any user, and was not built: it would race
with writes to the same inode.

The 2.53 s above, and the 24 s for 20 GB against the library's 9 s, are probably the cost of memory that the VM touches for the
first time. A slow read on an 8-core VM had 70% of `dd`'s samples in the kernel's `post_alloc_hook`, and downloaded no block twice.
The 20 GB read itself was not profiled.

## Smaller gaps

- `FS.Open` took twice as long as `Open`, because it resolved links first. It now opens first, and both take 0.6 ms.
- `verify` of 100,000 files takes 9.8 s with 16 files in flight. We left that, because each large file adds 16 block checks.
