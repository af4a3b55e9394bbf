# Locks across machines

The kernel kept locks per inode, and the mount gives a file a new inode for each line of content. So 100 increments under
`flock` gave 4 on one mount and 50 on two, and SQLite lost acknowledged rows. All figures below are from one 8-core machine
that ran the cluster, the clients and other work, at load averages of 30 to 50.

## The protocol

Exclusive locks are rows; shared ones are in the memory of the leader and the holder. The model behind this covers one
whole-file lock without duplicates. For ranges, upgrades and retries, we chose between two kinds of request:

- *Deltas* (lock this, unlock that) need a result cache, and an undo for an unknown outcome.
- *The lease's whole set for the file*, with a sequence number, is idempotent, and the next request repairs any unknown
  outcome. It costs O(ranges) per request, hence the limit of 1,024. **Chosen.**

Holders learn of a new leader by polling, not by a long poll: a request that is silent for 250 ms makes the client probe the
other replicas. The leader stretches the interval to keep all reports at 2,000 a second. For the same reason a blocking wait
is a series of 200 ms requests. Ending a lease needs no hook: its rows grant nothing, and the first request that meets them
evicts them. Shared locks lapse only when they delay someone, so a suspended workstation normally keeps its own.

`BenchmarkCommitBesideSharedLocks` alternates 1,570 opens a second with and without a shared lock:

| variant | median publish latency with locks, relative to without |
| --- | --- |
| every request confirms the leadership | +20%, +18%, +19% |
| only a shared grant or a refusal does (kept) | +13%, +7%, +13%, +19% (0.1 to 0.4 ms) |

The 99th percentile was no higher in any run. Shared locks write no log entry, which a test asserts. The remainder is
probably competition for the cores; it has not been measured with the clients on other machines.

## The mount

- **A lock moves its kernel inode to the newest version in place,** and drops its pages. A reader without a lock on the same
  inode would then see two versions. An inode for each open avoids that, but duplicates a farm's page cache and marks
  `/proc/self/fd` links as deleted. Switching the cache at each read races with the kernel's copy. So the lock fails with `ESTALE`.
- **All inodes of a file share one `st_ino`,** because SQLite and lock-file libraries compare `stat` with `fstat`. The search
  for the last close can then see a writer of an older version, which only defers the commit to RELEASE.
- **`O_EXCL` locks a hash of the name** (since [extended](#names-of-uncommitted-files)). Committing an empty file is simpler, but `cp` and `mkstemp` use `O_EXCL`: every copy would
  appear empty first, and a killed one would stay so. Median saves of a new file against v0.1.0, alternated, two runs:
  64 KiB +0%, +0%; with `O_EXCL` +28% before the change above and +15% (1.3 ms) after it; 16 MiB +4%, -2%; with `O_EXCL` +2%, +16%
  (8 samples each).
- **Before finalizing,** exclusive locks fail. HDF5's source ignores `ENOSYS` from `flock` in its default mode, and no other error.

## Names of uncommitted files

At first only `O_EXCL` locked a name. Beside another mount's plain new file, `O_EXCL` and `mkdir` succeeded and sent that file to a conflict
name, and `rmdir` left it without a directory.

| option | cost |
| --- | --- |
| commit an empty file | a second commit for each file, and an empty frame after a kill |
| a logged lock for every new file | two more log entries for each |
| unlogged locks, also for `O_EXCL` | a holder that is cut off with the old leader loses its lock file, unless every `O_EXCL` waits a minute for it |
| `mkdir` and `rmdir` take a lock too | one more round trip, and a killed mount blocks the directory |
| **a shared lock for a plain file, a logged one for `O_EXCL`, and a check by the leader before it proposes the commit** | chosen |

The response to the lock has the entry, the write access and the latest version, so it replaces the lookup that each creation already made,
and for `O_EXCL` two. A grant waits for the commits that passed the check before it, so one of two racing calls always fails.
A new leader waits for a silent holder's names only for two report intervals and 2 s: among 10,000 mounts one is always dead,
and the commit's precondition still keeps the work.

## `O_TRUNC` before the lock

The truncation was repeated on the newest version, which discarded what the holder had written after it.

| option | verdict |
| --- | --- |
| commit the truncation at `open` or at the lock, as NFS does | HDF5 truncates and then locks, so each of its saves would publish an empty file, and a killed one would leave it |
| keep the bytes that differ | rewriting `count=10` as `count=11` would keep one byte |
| log the writes in an extended attribute | exact, but on every commit of every database |
| read the writes from the tree | built and removed. A patch's slices are its writes only until they are coalesced, and a patch of a replacement looks like a patch of the old file. The result then had truncated bytes, or zeros in place of written ones |
| always fail the lock | `exec 9> lock; flock 9; echo $$ >&9` would fail whenever it has to wait |
| **order the truncation before or after all the other writes, or fail** | chosen: each result is a local one for some order of the calls |

A truncation that removed nothing comes first. One that a lock on the whole file follows at once comes last: such a
program races with the holder on a local disk too. Workers that truncate, synchronize and then lock their ranges, or lock
much later, expect each other's writes, so their lock fails. The clocks only select among these results. Workers that
synchronize within a second and then lock the whole file remain indistinguishable from the racing program.

## A wrong guess

We took FUSE's lock owner for unique. For `flock` it derives from the address of the kernel's `struct file`, which the next
`open` reuses while the asynchronous RELEASE is still queued. The new handle joined the old holder, and its lock was never
released. The test with 1,000 increments passed, because most of them reuse one descriptor; four shell loops of `flock FILE`
hung after 17. A holder now also matches by handle.

The two-mount exerciser then found that a downgrade did not commit. It had passed once with the same seed, so its outcome also
depends on timing.
