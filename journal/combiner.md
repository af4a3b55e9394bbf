# Many writers on one file

## Problem

A compare-and-swap on one file admits one commit per lookup, upload and log entry, whatever the number of writers. The
combiner on the catalog leader folds all queued patches into one commit. It must give 200 writers thousands of commits a
second, and must not slow the far more common merge that has no competitor.

## Measurements

`go test -bench HotFile .`, on an 8-core VM shared with other work. Everything is in memory, blocks are 4 KiB, each block
server request takes 2 ms and the log takes no time, so the figures count rounds and say nothing about disks. The load
average was 5 for the first column and up to 11 for the second.

| commits/s | every merge through the combiner | strict attempt first unless contended |
| --- | --- | --- |
| merge, 1 writer | 123 | 290 |
| strict with rebase, 1 writer | 331 | 269 |
| merge, 200 writers | 10,412 | 4,857, 5,815 and 8,518; 3,465 over the first 500 commits |
| strict with rebase, 200 writers | 172 | 137 |

We expected the combiner to add one round to a lone merge. It added two: the upload of the tree nodes, and the writer's
download of those nodes for its next patch, since it had not built them itself.

In the steady state 200 writers run the same code in both columns, so we attribute that gap to the machine's load; we did
not alternate the runs. The start is really slower: each writer loses one strict attempt before the hint below is set.

## Choosing the route

A merge whose base is still current equals a strict commit, so the client can try that first. The question is when not to.
We built only the last option.

| option | assessment |
| --- | --- |
| always try strict first | on a busy file every merge wastes a log entry, and each attempt that wins voids the batch in flight |
| each client remembers its conflicts | fails for 10,000 clients that each write rarely |
| guess from the base's modification time | needs synchronized clocks, and takes a lone writer in a loop for contention |
| the combiner marks a path for 1 s when a patch raced, and lookups return the mark | chosen at first: shared by all clients, one atomic load per lookup |

This also moves the tree work of uncontended merges from the leader to the clients.

## Other decisions

**A conflict with a patch of the same batch waits for the next batch.** The earlier patch may never commit, and the
loser would then be refused because of a write that did not happen. The first patch of a batch is always tested against
committed content, so every batch makes progress.

**Each batch takes a turn in the queue of strict writers.** The combiner's cycle is shorter than a client's, so it would
otherwise win every race.

**A batch holds one patch per transaction.** A resent request waits one batch and then finds the logged result, so the
combiner needs no table of duplicates, and loses nothing with a change of leader.

| mistake made on purpose | test that failed |
| --- | --- |
| test only the combiner's own transaction | `TestPatchClosedAfterFoldingIsLeftOutAndCausesNoConflict` |
| report a conflict without logging it | `TestDuplicateOfARefusedPatchNeverCommits` |
| take no turn | `TestMergesDoNotStarveAStrictWriter` |

## The mark moved into the version

Once followers answered lookups, the leader's table of paths no longer reached every client. The combiner now flags a
version whose batch had a race, and the flag ends with the first batch that has none. In `studio` with 64 workers, merges
per publish went from 0.27 and 0.31 to 0.18 and 0.22. Those runs also have the change below; the two were not measured apart.

## Appends

A merge requires an unchanged size, so each append refuses every edit in progress, and a file takes one append per client
round trip. The most popular file of `studio` gets 0.9% of all publishes as appends: 54 a second at the target rate.

| option | assessment |
| --- | --- |
| appends take turns | saves the uploads, but keeps one append per round trip |
| pad each append to a block boundary, and move only pointers | leaves zeros in the user's file |
| drop the size condition from `Merge` | wrong for a program whose edit depends on the size |
| `MergeAppends`: an edit tolerates growth, and the combiner copies a racing append to the end | chosen, and the only one built |

The cost is that file data passes through the leader, so only appends of up to 1 MiB move. With 4 MiB blocks most of
`studio`'s appends are larger, and still retry. `studio` now uses the option. Before, it repeated each refused edit on the
newest version, so figures from before and after db81ed7 differ by this as well. Alternating runs of one build:

| `studio`, 64 KiB | `Merge` and retries | `MergeAppends` |
| --- | --- | --- |
| 8 cores of a quiet 32-core VM, limited by its disk, 128 workers: publishes/s | 370, 356, 415 | 403, 480, 458 |
| publish p99, ms | 2,685, 2,812, 1,789 | 634, 784, 577 |
| shared 8-core VM, 256 workers, 512 MiB files: conflicts per publish | 0.40, 0.37 | 0.05, 0.05 |
| puts per publish | 4.35, 4.42 | 3.62, 3.69 |
| KB written per publish | 1,091, 1,099 | 879, 897 |

## At full size

Beside the main job, 40 hosts offered 3,000 merges a second to three files of 64 KiB blocks for 20 s. All 59,957 succeeded, with a p99 of 460 ms, and none was overtaken by more than a second. A typical one took 131 ms:
21 for the lookup, 8 for the tree walk, 21 for the put and 79 for the merge, which is the rest of one batch and then its own. The main job's p99 did not rise.

The leader does no block I/O for them, because followers fold. On one machine, at about 2,400 a second, it used 0.25 cores.
