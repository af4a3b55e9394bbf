# Past rows, with the change record as their purge task

**Problem.** v0.3.0 overwrote entries in place, so nothing could say what a directory was on Tuesday or what had changed since. Snapshots, reads
at a past time, `diff -r`, the mount's cache and the mirror all need the same rows. The budget was 10% of the commit rate, and a patch wrote only 11 rows.

The starting point was a model-checked design: copy each ended entry and location to a past table, and queue a purge task for each copy. With a table for the change log,
that is two more rows to write for a patch and six for a removal, and as many to delete later.

[snapshots.md](snapshots.md) continues this entry.

## What was built, and where it differs from the model

| decision | reason | consequence for snapshots |
| --- | --- | --- |
| The change record is the purge task of all that its command ended | a patch gains one row and not two; the log and the past rows cover the same revisions by construction | the search for a holder starts in `purgeChangeRecord`. A task that is held or unfinished must move to a table of its own. The start of a past entry is in its row, and that of a version in its root |
| Past entries are keyed by their end, not their start | tables scan only forward; the key follows from the record's revision; a seek never crosses the tombstones of older rows | none |
| A deleted file's location ends lazily | saves two writes, a read and a delete | take the end from `TrashEntry.deleted_revision`, as for the entries of a deleted directory. Directories follow the model |
| A directory keeps no past row if only its times advance, within one second | the largest cost, below | `touchDirectory` must keep the row if a snapshot is as new as its `start_revision`: one counter to read |
| The purge of a deleted directory copies no entry to the past | nothing could hold the copy yet | add it; the deletion's revision is the end of the directory's location |

Rows of levels 1 and 2 have the start 0, which is true only from counter 208 on, so a read at a past time must refuse an earlier revision. An inode that was deleted before level 3 has
a location without an end. A command that writes entries needs a revision of its own, so commits cannot join the `Batch` command as they are.

A past entry has the entry's attributes, up to 128 KiB, so a loop of patches could have filled the catalog. Sharing the attributes between rows would make a read walk the later rows.
They are charged to the writer's metadata limit instead, above 512 bytes.

## Cost

`BenchmarkStudioLog` replays publishes, half in place and half under a new name with a removal, with their renewals and purges. These are CPU times on a shared 32-core VM at a load of 100 to 150,
relative to v0.3.0's binary running at the same moment. Two binaries of equal code differed by up to 4%.

| step, cumulative | applier | process | allocations |
| --- | --- | --- | --- |
| v0.3.0; this code at level 2 | 1; 1.01 | 1; 1.01 | 122; 123 |
| first version: three runs | 1.27 | 1.44 | 151 |
| record keys that differ in their last byte, for the write buffer's cache lines | 1.27 | 1.42 | 150 |
| lazy end of a file's location | 1.29 | 1.42 | 149 |
| one past row a second for a directory's times: two runs | 1.21, 1.14 | 1.20, 1.14 | 136 |
| pooled records and changes | 1.10 | 1.11 | 129 |
| no walk of the base's ancestors for a user who reads everything | 1.07 | 1.13 | 126 |

I expected the key to matter, and the two steps that I tried first are within the noise. They stay because they are smaller on disk. The gain for directories needs two changes in a
directory within a second: a load that spreads its creations more thinly pays about the first version's cost. The last step helps only a user with a grant on `/`, as the benchmark's is.

On a 32-core VM that ran nothing else, v0.3.0 and the final code ran alternately, three times, with 100,000 commits each. That machine's speed drifted by a third, and the final code also has the other changes of its release.

| µs a commit | v0.3.0 | level 3 | ratio of each pair |
| --- | --- | --- | --- |
| `BenchmarkStudioLog`, applier | 33.0, 30.5, 39.5 | 38.1, 37.6, 54.4 | 1.16, 1.23, 1.38 |
| the same, process | 123, 113, 148 | 140, 150, 195 | 1.14, 1.33, 1.32 |
| `BenchmarkCommit/batch=64`, with its purge | 15.1, 13.1, 18.9 | 15.6, 16.4, 21.9 | 1.03, 1.25, 1.15 |
| `BenchmarkCloneFile` | 22.8, 17.1, 26.5 | 20.3, 19.8, 30.8 | 0.89, 1.16, 1.17 |

**So the budget is missed:** the applier is 15 to 23% slower in the median, and the shared machine's 7% was too kind. What stands in the way is the row count below, and about 300 more bytes a commit on their way through
the write buffer and Pebble. The candidates are the audit record, which now repeats the change record, and a version's row, whose superseded half repeats the past entry. Each would save one of 13 writes.

Rows written by the commit and by its purge, counted in the code, without the usage of ancestors:

| commit | v0.3.0 | level 3 |
| --- | --- | --- |
| patch | 11, 4 | 13, 5 |
| clone to a new name | 11, 0 | 13, 1; one more of each for the directory's first change in a second |
| removal | 9, 7 | 11, 8; likewise |

## `purge`

It follows the model: flag the versions in batches, skip those that a stale scan has wrongly chosen, and purge them from a queue that waits for every lease. Two things were not in the model.
A file's versions are a linked list from its entry, so they are retired oldest first, or an interrupted run would leave the rest unreachable until their retention ended. And the location of an unlinked file
stays until its records are gone, because the log's grants depend on it: deleting it would have hidden changes from restricted readers without an error.

## Tests

`TestChangeLogAndPastRowsMatchCopies` keeps a full copy of the tree after each commit. It passed 3,000 schedules of about 60 steps before `purge` and the last four steps above were added, and runs 100 in CI.
Of 14 deliberate mistakes in the write path, the filter, the index and `purge`, the tests of this work caught 10. Three more got tests of their own: a location's end after a restore, a rename across nested
grants, and the revision of a projected removal. The last lets a record purge a version that `purge` has taken over, which is harmless until snapshots exist.

Through the command line, once, on the shared VM: `log` took 65 ms for 12 changes and 0.7 s for 62,500; `purge` took 0.1 s for 10 deleted files and 80 s for a million. It proposes one batch at a time, which is the first thing to change.
