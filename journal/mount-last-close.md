# When the mount commits

## Problem

A save must become one version at the writer's last `close`, and that `close` must return a conflict. FUSE has no such
event. FLUSH is synchronous, but comes for every `close`, `dup2`, `execve` and exit, also of a killed process. RELEASE
comes once, but in the background, without a process ID, after `close` has returned.

## Options

| option | why not |
| --- | --- |
| commit at each FLUSH | `command > file` publishes an empty file at the shell's `dup2`; a killed writer publishes half a file |
| commit at a FLUSH that follows a write | `{ a; b; } > file` publishes when `a` exits |
| commit at RELEASE | errors cannot be returned, and a job submitted right after the save can read the old version |
| at FLUSH, search `/proc` for remaining holders; fall back on RELEASE | chosen |

The first three were rejected by reasoning, not built.

The search covers the opener, the writers, and the processes that are newer than the open, since only they can have
inherited the descriptor. It uses `statx` with `AT_STATX_DONT_SYNC`, which sends no request back to the mount. An
inconclusive search counts as "still open", so it costs the synchronous error and never atomicity.

A dying process waits for its FLUSH with its exit code already in `/proc/PID/stat`. A signal interrupts the save. So
does a status from 129 to 159, because shells and crash handlers report signals that way. Other statuses do not:
`diff a b > patch` exits with 1.

## Cases that shaped it

- dash opens a redirection in the parent. If the child is killed before its first write, the only `close` is a healthy
  one, and would publish an empty file. A killed holder therefore interrupts a draft that has no data yet, and a later
  write cancels that.
- A process that closed its descriptor and is killed with only a mapping sends no FLUSH. Its dirty pages are written back
  while it dies, so the WRITE handler checks its exit code.
- The first version moved a killed writer's data to a recovery name at once. That would strand a second SQLite connection
  on an inode without a name, with locks that new connections do not share. The remaining writers now take the draft over.
- The test for that change found another fault. The stranded node and its replacement had the same inode number, so the
  search took the old node's descriptor for a holder of the new one, and `close` returned before the commit. A new node
  now avoids the number of any node that has writers.
- A child between `fork` and `execve` holds every descriptor. We expected that to make `close` return early in a program
  that spawns from other threads, but 150 saves beside three spawning threads did not show it. The race is possible by
  the code, so `close` waits up to a second for such a child anyway.

## A mapping alone

A process with clean pages sends no request when it dies, and is often reaped before RELEASE. A writeback within 2 s used to count
as its `munmap`, which published a killed process's pages in 3 of 15 runs. The mount now holds a pidfd, which has the exit status after
the reaping (Linux 6.15). It also searches for the mapping at a writeback, for at most a tenth of the time. That is the evidence on
older kernels, and finds a child that has inherited the mapping.

We assumed that an exiting process waits for its writeback. A short-lived Go program was reaped first, and its normal exit gave a
recovery name. Now only a dying process that could be its child does, or an inconclusive search.

## A killed step

Only status 0 of the parent used to finish the save. Now any ordinary status of any ancestor does, but 124, with which `timeout` reports
the kill. A program that closes stdout before it exits, and has written nothing, looks like `timeout`: its `close` gets `EIO`.

## What remains

A program that catches SIGTERM and closes its half-written file cannot be told from one that has finished. Neither can
`killed | cat > file`. The previous version is then in the history.

## A save that the cluster cannot store

The mount discarded the data on a full cluster, over a quota, after an expiry past the grace period, and when stopped in an outage.

| option | result |
| --- | --- |
| keep the draft and retry | not built: it holds the write budget of all files, and takes the space that an operator frees |
| read the draft back into a local file when it fails | not built: in the last two cases its uploaded blocks are freed or unreachable |
| repeat every write in an unnamed local file, and name it on failure | chosen: one mechanism for all four, and nothing to clean up after a crash |

Three alternating saves of 400 MiB, on an 8-core VM shared with other work, ran at 394, 352 and 339 MB/s without the local file, and
at 376, 372 and 302 MB/s with it. The mount's CPU time went from a mean of 1.41 s to 1.71 s. Those files stayed in the page cache;
a larger save also waits for the local disk, which was not measured.
