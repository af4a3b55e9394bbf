# Small files on the mount

## Problem

The aim was one commit for each change, no lookup, and twice the rate of v0.3.0, with each call durable when it returns.

## Requests

For each of 500 files, counted at the catalog. The lookups went away with a mount's owned copies of directories.

| | v0.3.0: lookups | now: lookups | commits | lock requests | puts |
| --- | --- | --- | --- | --- | --- |
| create, write, close | 2 | 0 | 1 | 2, one after the return | 1 |
| `rm -r` | 1 | 0 | 1 | 0 | 0 |
| `rsync -a` | 10.7 | **1.2** | 4 | 2, both logged | 1 |

`rsync` makes four changes: it closes its temporary file, sets the time, sets the mode, and renames. Its remaining lookup is an `open` of the temporary file, and the catalog
confirms every version that `open` returns.

## Time

`scripts/benchmark-mount.py BINARY small`, alternating, on a 32-core VM with one disk. Milliseconds for each file, v0.3.0 / now. The host took CPU time from the later runs.

| | run 1 | run 2 | run 3 | gain in run 1 |
| --- | --- | --- | --- | --- |
| create | 6.07 / 5.39 | 7.39 / 5.03 | 13.24 / 7.82 | **1.1** |
| of which `open` | 2.41 / 1.42 | 2.39 / 1.35 | 4.59 / 2.04 | |
| of which `close` | 3.15 / 3.23 | 3.36 / 3.16 | 6.46 / 5.05 | |
| `rm -r` | 2.05 / 1.30 | 1.91 / 1.29 | 3.79 / 2.40 | **1.6** |
| `rsync -a` | 13.26 / 11.27 | 17.16 / 20.46 | 31.16 / 18.22 | **1.2** |
| one commit (`fchmod`) | 0.98 / 1.31 | 1.09 / 1.19 | 2.89 / 2.09 | 0.75 |

**Twice is missed in all three.** These programs make one call at a time, so the time is a sum of round trips, and a commit through a proxy took 0.1 to 0.3 ms longer than a direct one.
`rm -r` now takes exactly one commit. Twice v0.3.0 would need a commit of 1.0 ms. Timers in the mount, on a loaded machine, put 85% of a `CREATE` in the name's lock, and 80% of a `close` in its
put and its commit.

| what would remove a round trip | estimated gain | why not |
| --- | --- | --- |
| Take a plain file's name lock in the background | 1.2 of 5.0 ms | Another machine's `O_EXCL` could succeed after this `open` had returned. A safe form needs a lock on the directory with a callback |
| Send the put and the commit together | 1.2 ms | A commit would name blocks that may not be durable |
| Keep tiny files in the catalog's rows | 1.7 ms | A second format of file data, in the one component that does not scale out |
| Hold `rsync`'s time and mode until its rename | 2.5 of 11.3 ms | Those calls would return before they are durable |
| Release the exclusive name in the commit | one log entry, off the caller's path | Not built |
| Confirm an `open` from the cached directory | 0.7 ms of `rsync` | The content that a program reads would depend on a clock |

None was built. Creating needs the first and one of the next two to double, and `rsync` cannot while each of its calls is durable: its lock, put and four commits alone take about 7.7 ms.
