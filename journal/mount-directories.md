# Large directories and small files on the mount

All timings are from an 8-core machine at load averages of 14 to 25, with the whole cluster on it. The request counts are reliable.
The timings are not, and have yet to be repeated on a quiet machine.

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

Publishes beside 1,485 shared locks a second took 8.69 ms against 8.64 ms, in a single run of 40 each, which proves little.
