# Limits that a mount found only at `close`

## Problem

With 32,768 files open, `echo text > note` exited 0 and stored nothing. A new file took its pin in the commit, and a shell ignores the
result of `close`. The error was also `ENAMETOOLONG`, as that of every limit. Two other scripts showed a directory rename that waited until
16 unrelated writers had stopped, and a listing of 300,000 entries that took 130 MiB for each open stream, under one timeout.

## Each limit that a save can meet

| limit | was found at | is found at |
| --- | --- | --- |
| pins of a lease | `close` | `open`, with `ENFILE` |
| 16,384 ranges of open transactions, which ends the lease | a renewal | cannot be reached: at most 7,936 writers |
| locks of a lease, for a new file's name | `open`, as `ENAMETOOLONG` | `open`, with `ENFILE` |
| `user_lease_limit` | the first `open`, as `ENAMETOOLONG` | the start of the mount |
| `user_metadata_limit`, and a quota's entries | `close` | `open` of a new file, with `EDQUOT`. The grant of the name lock carries it |
| path length after the rename of an ancestor of an uncommitted file | `close` | `rename` |
| path, name, file size, size of extended attributes, a quota's bytes | before the data | unchanged |
| a full cluster; a quota or a limit on metadata that others fill during the save, or that its extended attributes exceed | the upload or `close` | unchanged; the data goes to a local copy |

| option for the pins | result |
| --- | --- |
| reserve the commit's pin in the session when the file is created | not built: a save also pins its base and the target of a rebase, and each would need its own path through the library |
| commit without a pin at the limit, and reopen later | not built: the open descriptor could then lose its version |
| count in the mount: 1 pin for an inode with readers, 4 with a writer, and 1,024 left for single requests | chosen: 50 lines, and no change to the library |

It costs 1,024 of 32,768 readers. The test uses the real limit, and takes 2 s.

## The rename

One readers-writer lock kept paths from changing during a request. At level 2 a request names its directory by inode, so a local rename is at worst
what another machine's already was. We expected to need a lock for each subtree, and deleted the lock instead. Two things did depend on it: the files of
an SQLite database were matched by path, and now are by directory and name; and a lookup between a rename's commit and its update of the
inode table could make a cycle there, which `moveInode` now refuses. Beside 16 writers on simulated hard disks a rename takes 0.01 to 0.03 s (0.015 s alone).
A listing had the same fault in small: it locked each child, and so waited for every commit in its directory.

## The listing

| option | why not |
| --- | --- |
| pull from the library's iterator | an error ends it, so a retry or a `seekdir` would start from the first entry |
| keep every name, in 50 bytes instead of 450 | exact `seekdir`, but unbounded |
| fetch a page when the reader reaches it, keep four, and keep the token of every page | chosen |

Six streams that have read one entry add 16 MiB, against 130 for each before. The first entry takes 13 ms. A seek to an evicted page first
counted entries again, and was off in a changed directory; it now [matches hashes of names](mount-independent-test.md#seekdir). The version index hid renamed files by comparing all its entries, and
now looks up each deleted one if it has several pages.

## Panics

A panic in a handler now ends the process. That turned a harmless fault into a fatal one: a handler that runs on after its timeout could find that
the kernel had forgotten its inode. Each such request now holds a reference.
