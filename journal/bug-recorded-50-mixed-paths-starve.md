# recorded-50: Mixing absolute and inode paths, or appending over 1 MiB, can starve a writer

Status: fixed

A model collected it from the journal. Turns were queued by the text of the path.

The leader expands an inode path before it selects the queue. `TestWriterOfAnInodePathWaitsForItsTurn` failed without
the fix. Cost: local reads for each inode path while any file is contended.

The combiner's turn (`HoldTurn`) had no timeout, so a batch that hung would have blocked its file's strict commits. It now ends
after 20 s. `TestHeldTurnExpires` was seen to fail before that fix. Cost: a longer batch can lose to a strict writer.

**Appends of over 1 MiB** got `ErrConflict`, and a program that started again could keep losing. Moving one on the client was rejected, because `Resolve` would
report no `AppendShift` for a strict commit. The combiner now moves it by slices of the uploaded blocks, so it copies almost nothing, and the log entry is that of a
small append. Feature level 1 has no slices, and keeps v0.1.0's limit. `TestLargeAppendMovesWithoutACopy` was seen to fail without the fix. The script passes.
Cost: the released documentation gave such an append the condition of `Merge`, so a program that relies on its offset must use `Merge`. No released mount,
Python package or transfer command uses `MergeAppends`, and both released libraries report `AppendShift`.

**The mount** repeated a lost append after a random delay, without a turn, so a slow one lost for as long as another writer continued. After four losses it now takes a turn,
by `Transaction.WaitForTurn`. `TestSlowAppendCommitsBesideASteadyAppender` was seen to fail without that. Cost: the other writers wait for that upload. A turn lasts at
most 20 s, so it does not cover a longer one.

A new tester, a model, compared 1,034 concurrent commits, 522 of them moved large appends, with a model (holes, three block sizes, garbage collection, killed
leaders, the library of fd9302c), checked 1,466 appends from five mounts across rotations and killed leaders, saw no wrong byte, and found merges-4.

A new tester, a model, ran six appenders of short lines on three mounts under faults on 3673ad7, and the checker found no
violation in 11,600 appends.
