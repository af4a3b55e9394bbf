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
| the combiner marks a path for 1 s when a patch raced, and lookups return the mark | chosen: shared by all clients, one atomic load per lookup |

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
