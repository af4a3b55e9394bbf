# An independent test of the mount's cache, owners and snapshots

A model that wrote none of these features used them on `dev up` with three replicas, two proxies and three block servers, on four cores of a busy 32-core VM.
The check: no call that begins after an acknowledged commit sees the state before it.

## Workload

A private mount, a shared one, one with a reader's grants and two of snapshots ran at once. Every 3 to 6 s the leader or a proxy was killed, or paused for 0.3 or 3 s. `retention` was 2 s, and
garbage collection ran every second. The program was temporary, and did not verify that the cache had answered before each change.

| program | checks in 60 s; in 150 s after the second fix | wrong answers |
| --- | --- | --- |
| Two mounts read names, absences, sizes and modes for 2.2 s, and again directly after a `put`, creation, truncation, `chmod`, `rm`, directory swap, `restore -r` or `purge` | 95; 256 changes | 0; 0 |
| `stat` and a listing, by path and by descriptor, after `grant none` | 15; 38 | 0; 0 |
| Two users search their working directory on the shared mount, after each `chmod` on the private one | 250; 746 | **1**; 0 |
| First reads of a snapshot's files after it was removed or had expired, and the live files were purged | 24; 24 | 0; 0 |
| faults | 12; 33 | |

Without faults, a snapshot that was created again under its name showed the new content in `.cowstore-snapshots`, and the earlier one's mount kept the old. Not tried: partitions, the disk cache,
`user revoke`, feature level 2, and whether an unmount frees a removed snapshot.

## Fixed

**A directory's old mode during a failover.** `GETATTR` waited 1 s for any directory's attributes, and then reported the known ones. A shared mount's kernel checked the search against them, and the `LOOKUP` that followed
waited for the new leader. With the catalog paused for 6 s after `chmod 700`, another user read the file. That is the likely cause of the wrong answer above. Now only the mount point has that timeout. The cost: in an outage, `stat .` waits and can fail with `EIO`, as any lookup does.

**The execute bit of an uncached directory was trusted for 100 ms.** 9 of 10 searches after a remote `chmod 600` succeeded.

| option | judgement |
| --- | --- |
| Trust it unless the directory was entered or opened | Not built: the mount learns of no `O_PATH` descriptor or bind mount |
| `Lookup` returns the parent's mode | Not built: an absence needs the mode too, and v0.3.0's replicas still need a second request. It would remove the cost below |
| **Read the mode for each search** | Chosen: it deletes a timeout and a flag |

500 calls of `stat` without `CAP_DAC_OVERRIDE` made 1,508 lookups instead of 1,006 in a directory that another mount changed every 0.3 s, and 5 instead of 3 in a cached one. Root and shared mounts pay nothing.
At feature level 2, where no directory is cached, other users' lookups should double; that was not measured.

## Open

| bug | observation |
| --- | --- |
| [mount-80](bugs/bug-mount-80-reopen-checks-outdated-mode.md) | a reopen through `/proc` checks the mode of the last lookup |
| [mount-81](bugs/bug-mount-81-shared-access-ignores-grants.md) | on a shared mount, `access` ignores grants |
| [mount-82](bugs/bug-mount-82-mount-point-keeps-mode-in-outage.md) | the mount point keeps its old mode in an outage |
| [mount-83](bugs/bug-mount-83-snapshot-ignores-removed-grant.md) | a mounted snapshot ignores the removal of a grant |
