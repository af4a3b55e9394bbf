# recorded-50: Mixing absolute and inode paths, or appending over 1 MiB, can starve a writer

Status: open

A model collected it from the journal. Turns were queued by the text of the path.

The leader expands an inode path before it selects the queue. `TestWriterOfAnInodePathWaitsForItsTurn` failed without
the fix. Cost: local reads for each inode path while any file is contended.

What remains: an append of over 1 MiB that loses gets `ErrConflict`, as documented, and a program that starts again can
keep losing. Moving such an append on the client was not attempted.

The combiner's turn (`HoldTurn`) had no timeout, so a batch that hung would have blocked its file's strict commits. It now ends
after 20 s. `TestHeldTurnExpires` was seen to fail before that fix. Cost: a longer batch can lose to a strict writer.

**Second look.** Moving a large append in the client's rebase was designed and rejected. `Resolve` would report an `AppendShift` of 0 for a moved append,
because the logged result of a strict commit has no shift, and adding one needs a new feature level. The released documentation also says that such an
append never moves, so a program may rely on its offset.
