# Appends, evidence and outages in the mount

## Appends

Two mounts that appended to one log conflicted, and 34 of 60 lines arrived.

| option | result |
| --- | --- |
| commit each write | not built: a consensus round for each line |
| `MergeAppends` | not built: it takes at most 1 MiB and no attributes, so it needs the next option as a fallback. It should scale better to hundreds of mounts |
| commit after 2 s or at `close`; after a conflict, replay behind the newest version | chosen |

An append leaves its handle clean, so the existing rule "commit when no dirty handle is open" covers it. A commit with
an unknown outcome is resolved before the next attempt, which would otherwise conflict with it and append twice. The
first version gave a later `open` a new inode after another machine's append, and a model's review showed that one
process's lines then changed order. A lookup now moves an inode that has only appenders to the newest version.

Each commit uploads the last block again, and retention keeps every version. That cost was not measured.

## Evidence for a close

Several failed reads of `/proc` counted as "no holder" or "not killed". Each now counts as the opposite, unless `getpgid`
shows that the process is gone. A test fails every access in turn. For a non-dumpable process `exit_code` silently reads
as 0, but `PF_SIGNALED` in `flags` stays readable. Its `_exit(143)` is therefore taken for a normal exit.

"The opener's normal close commits" could not be taken literally: dash opens `killed > file` in the parent and closes it
normally. The opener, or the killed child's parent, must exit with 0 or have written, or the opener must be closing for
the first time.

## Calls during an outage

| option | result |
| --- | --- |
| a context for each request | not built: handlers wait for mutexes, and a dying process's FLUSH gets no INTERRUPT |
| run each handler in a goroutine that can be abandoned | not built: go-fuse reuses the buffers, so each byte would be copied again |
| a watchdog writes the error reply to `/dev/fuse` itself | chosen |

The kernel serializes calls on one directory, so N calls would still take N timeouts. Requests that arrive within 250 ms
of a timeout therefore fail with it, until a probe reaches the catalog.

## Cost

Alternating runs on an 8-core VM with a load average of 25 to 40, so single runs differ by a factor of two. Both mounts
used one v0.1.0 cluster, and sent the same number of lookups and commits within the noise. Medians:

| save | runs | v0.1.0 | a timer for each request | one shared timer (chosen) |
| --- | --- | --- | --- | --- |
| 40 files of 100 KiB | 13 | 143 ms | 152 ms | |
| 12 MiB in writes of 1 MiB | 13 | 72 ms | 77 ms | |
| 3 MiB in writes of 4 KiB | 13 | 80 ms | 91 ms | |
| the same | 61 | 108 ms | 113 ms | 101 ms |
| the mount's CPU time for those 61 | | 2.84 s | 3.06 s | 2.95 s |
