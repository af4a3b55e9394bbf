# Large directories and small files on the mount

Up to the last section, timings are from an 8-core machine at load averages of 14 to 25, with the whole cluster on it. The request counts are reliable.
The timings are not.

## Scans

`du` and `find` read a whole listing before they examine it, by which time the kernel's names have expired: one catalog lookup for each file.

| option | why not |
| --- | --- |
| serve lookups from the listing for 3 s | staler than before |
| fetch the page that starts at the name | GNU's tools sort a large directory by inode number |
| **detect a run in name or inode order, and fetch the next names, valid for 100 ms** | chosen; any other order still costs a lookup each |

| 100,000 files, one run | listings | lookups | time (target 5 s) |
| --- | --- | --- | --- |
| `ls -l` | 25 | 19 | 1.2 s |
| `find -name` | 25 | 5 | 1.3 s |
| `find -size` | 98 | 27 | **8.4 s** |
| `du` | 102 | 27 | **9.0 s** |

Roofline: with names cached for 100 ms, the last two need a FUSE round trip for each file. One that does nothing took 0.09 to 0.11 ms
here, which is all of their time. A slow scan also needs more batches, since each expires.

## A new frame

The search for a base listed 4,096 entries and copied the table of known siblings. It now asks for the first 64 entries, 64 from the
name's stem, and the names that the new name contains. A frame among 100,000 cost 0.87 to 1.26 times as much as among at most 10
(64 KiB and 5 MiB, plain and temporary names, before and after a listing).

## `rsync -a` and `rm -rf` miss 4 times

Both versions ran side by side, alternating. Milliseconds for each file, v0.1.0 / now, as medians of three runs:

| operation | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| `rsync -a`, 4 KiB | 25.3 / 27.4 | 35.3 / 28.7 | 25.5 / 30.4 |
| `rm -rf` | 3.07 / 1.95 | 3.41 / 2.15 | 2.60 / 1.88 |
| one commit (`fchmod`) | 1.26 / 1.66 | 1.51 / 1.81 | 1.54 / 1.79 |
| `close` of 4 KiB | 6.1 / 8.4 | 8.0 / 8.5 | 6.3 / 5.7 |
| new file, 64 KiB | 9.1 / 9.9 | 14.1 / 13.6 | 9.4 / 9.1 |
| the same with `O_EXCL` | 12.7 / 13.2 | 11.6 / 12.6 | 9.3 / 10.5 |
| overwrite, 64 KiB | 11.3 / 11.6 | 13.1 / 12.8 | 8.9 / 10.0 |
| new file, 16 MiB (3 samples a run) | 200 / 208 | 189 / 215 | 188 / 154 |
| the same with `O_EXCL` | 172 / 207 | 179 / 229 | 129 / 138 |
| overwrite with unrelated bytes, 16 MiB | 108 / 213 | 148 / 234 | 105 / 215 |

The last row was [the search for shifts](shifted-saves.md#unrelated-content-of-a-few-blocks). `unlink` and `rename` now trust the kernel's lookup and the commit's precondition. For each file, `rm`
went from 1.5 lookups to 0.2, and `rsync` from 13 to 10, but `rsync` gained a logged lock for its `mkstemp`.

Roofline: both programs make one call at a time, and each change is durable and visible elsewhere when it returns. `rm` thus needs one
commit for each file, and takes 1.05 to 1.19 times that; 4 times would need a commit of 0.8 ms here. `rsync` needs a `close` and three more
commits, 11 to 14 ms, so even free lookups would give 1.9 to 2.5 times. Only a write-back cache of names, with directory delegations, could
give 4 times. It was not built, because a returned call would then be lost with its workstation.

## Traces

| for each file | lookups | lock requests | puts | log entries |
| --- | --- | --- | --- | --- |
| new | 1 | 2, one after the return | 1 | 1 |
| with `O_EXCL` | 1 | the same | 1 | 3, one after the return |
| overwrite | 2 | 0 | 1 | 1 |
| `rsync -a` | 10 | 2 | 1 | 6: lock, content, unlock, time, mode, name |

An unlogged exclusive lock would lapse with a silent mount, and cached names would be staler, so both stay. Three listings of `/proc` were 51% of
the mount's CPU time in a small save, among 316 entries. A listing (0.36 ms) is now reused while the fork counter of `/proc/stat` (0.03 ms) is unchanged.

A large write spent 0.22 s of CPU for each GB on reading requests, 0.33 s on the local copy and 0.2 s on staging and buffering, in sequence. The last two now
overlap, **without a measurable gain**: 222, 700 and 700 MB/s, against 652 to 748 before on another VM. The slow run is unexplained. A local copy made after
the reply would no longer hold every returned write when the mount dies.

## On a quiet machine

`scripts/benchmark-mount.py` on a 32-core VM with one disk, alternating. Median milliseconds of each run; 256 MiB has one sample a run.

| operation | v0.1.0 | 8236b4e | ratio of medians |
| --- | --- | --- | --- |
| 64 KiB, new | 7.15, 6.40, 6.58 | 5.56, 5.93, 6.07 | 0.90 |
| 64 KiB, `O_EXCL` | 7.23, 6.22, 6.50 | 6.08, 6.58, 6.68 | 1.01 |
| 64 KiB, overwrite | 7.16, 6.33, 6.56 | 5.69, 6.20, 6.32 | 0.95 |
| 1 MiB, new | 14.9, 14.3, 13.7 | 16.6, 15.4, 16.4 | 1.15 |
| 1 MiB, `O_EXCL` | 16.5, 13.8, 12.8 | 15.3, 15.4, 16.6 | 1.12 |
| 1 MiB, overwrite | 12.4, 12.8, 11.1 | 17.8, 15.8, 18.7 | 1.44 |
| 16 MiB, new | 187, 103, 91.2 | 105, 100, 87.2 | 0.97 |
| 16 MiB, `O_EXCL` | 133, 78.6, 68.6 | 164, 115.7, 112 | 1.47 |
| 16 MiB, overwrite | 102, 58.9, 55.2 | 97.2, 105, 93.9 | 1.65 |
| 16 MiB, shifted | 154, 64.5, 62.8 | 50.9, 48.6, 50.2 | 0.78 |
| 16 MiB, `put` | 175, 83.7, 74.7 | 105, 102, 90.2 | 1.22 |
| 16 MiB, `put --force` | 150, 85.9, 77.9 | 135, 130, 116 | 1.51 |
| 256 MiB, new | 1573, 403, 396 | 497, 427, 433 | 1.07 |
| 256 MiB, `O_EXCL` | 795, 368, 361 | 475, 440, 356 | 1.20 |
| 256 MiB, overwrite | 427, 353, 341 | 435, 364, 383 | 1.08 |
| 256 MiB, shifted | 784, 343, 325 | 275, 234, 246 | 0.72 |
| 256 MiB, `put --force` | 476, 404, 346 | 493, 396, 435 | 1.08 |
| `rsync -a` | 18.3, 15.9, 13.8 | 16.8, 15.1, 14.1 | 0.95 |
| `rm -rf` | 2.36, 1.88, 1.66 | 1.39, 1.16, 1.14 | 0.62 |
| 64 KiB, no locks | 6.84, 5.86, 4.48 | 6.62, 5.94, 5.55 | 1.01 |
| 64 KiB, beside 4 processes that take shared locks | 8.05, 6.81, 5.26 | 7.61, 7.55, 7.25 | 1.11 |

The cluster granted 2,711 to 2,912 shared locks a second, which slowed the saves by 15 to 31%. v0.1.0's locks never leave the kernel, yet
its saves slowed by 16 to 18%. Why `O_EXCL` costs more than one log entry at 16 MiB is unknown.
