# Testing two mounts against a local file system

## Problem

The tests of locks, appends and identity each covered the case that had been reported. A model that had written none of
that code tried 27 neighbouring cases on two mounts and in a local directory: 23 gave different results, most of them
unlisted in the guide.

## Design

`test/mount/differential` has two seeded programs. It is Python, because Go cannot fork without `execve`.

- **Sequential.** Up to six processes take turns, and each call also runs in a local counterpart. The local kernel supplies
  the expected result. `model.py` only tracks which results the guides leave open, and the generator skips those calls.
  A complete model of the mount was rejected, because it would repeat the implementation's assumptions.
- **Parallel.** Four processes race through transactions that commute, so any schedule must leave the local run's files.

Neither generates conflicting saves, lapsed locks or outages; the scenario tests cover those.

## Findings

| found by | fault | remedy |
| --- | --- | --- |
| sequential, 7 of 80 seeds | `msync` on an `O_RDWR\|O_APPEND` descriptor never returned: the writeback's handler invalidated its own page | no invalidation in a writeback |
| sequential | a lock on an outdated descriptor took the name from an inode with a draft, and a `chmod` was lost | the draft keeps the name |
| sequential | a killed, unreaped opener interrupted its child's later saves | an opener counts until the FLUSH of its exit |
| sequential | so did a writer that was killed after its `close` | the search for kills ignores zombies |
| sequential | after an `unlink`, a descriptor on an earlier inode of the file got `ESTALE` | all its inodes become unlinked |
| sequential | a lock gave the name back to a file that an uncommitted one had replaced, so opens reached the unlinked file | an unlinked inode is never refreshed |
| sequential | releasing a shared lock did not commit appends | it does |
| both | `mkdir` and `symlink` in a moved working directory gave `ESTALE`, which Linux does not retry for their last lookup | `ESTALE` only while an old name may be cached |
| by hand | `copy_file_range` with `O_SYNC` was acknowledged and lost with the mount | the kernel copies the bytes |
| the suite under load | a killed process's mapping was published in 3 of 15 runs while another process read its `/proc` entry, which delays the writeback beyond the reaping | such a writeback gives a recovery name |
| by hand, and sequential | a writer lost its file when another machine renamed that over an existing one, as log rotation does | see below |

## A file that is renamed over another

The catalog continues the destination's inode, so the source's inode path was stale.

| option | cost | limit |
| --- | --- | --- |
| the mount searches the old directory for the identity | a listing | misses moves to another directory |
| a table from identity to inode | a row for each file saved by rename, and its removal | none |
| **the deleted source's location row names its successor** | one rewritten row, which the purge already deletes | lasts for the retention |

A writer that makes no commit during the whole retention after such a rename gets a conflict name.
