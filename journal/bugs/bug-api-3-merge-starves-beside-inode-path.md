# api-3: A large `Merge` starves beside merges that name the file by an inode path

Status: fixed

Found by a tester, a model, on d2eca42: a merge of 2,000 blocks had no result after 30 s beside thousands of merges by an inode path.

**Cause.** The combiner has a queue for each text of a path, and all took turns as one writer. The second queue got the ticket of the
first, and released it. Reading also showed that a first batch lost its turn after 2 s, and could then void the next holder's batch.

**Fix.** Each batch has its own ticket, which lasts until the batch ends, for at most 20 s.

**Test.** `TestMergeByAnInodePathWaitsForARepeatedBatch` failed without the fix. `TestBatchesOfOneFileDoNotShareATurn` covers the
duration. The script failed before and passes.

**Cost.** A slow batch of a contended file delays its other writers for up to 20 s instead of 2.

A new tester, a model, reran the script, and ran 12 writers with `Merge`, or `Rebase` of up to three files, by absolute
and inode paths, for 70 s beside 8 kills and pauses of nodes: 2,196 commits lost no update, and none took over 2.5 s.
