# recorded-50: Mixing absolute and inode paths, or appending over 1 MiB, can starve a writer

Status: open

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

## Uploads that outlast a turn

A developer, a model, limited one mount's uploads to 16 Mbit/s, with 4 MiB blocks, and appended 60 MiB while another mount appended a line each second.
Nothing of it was committed in 300 s: the client had buffered all of it before the first commit, and each attempt uploads it again.

An appender now waits for its uploads whenever its uncommitted appends have doubled, from one block or 1 MiB on. A commit then has at most twice what the link
has carried since the last one, at both feature levels. The same run ended in 184 s. `TestAppendsWaitForTheirUploads` was seen to fail without the fix.
Cost: those waits, each with another upload of the last block, and an outage blocks an appender after one block instead of after 2 s.
We did not send the mount's appends to the combiner: after an unknown outcome, the mount takes the committed version for its draft's content, which a moved append is not.

**What remains.** A link that needs over 20 s for about two blocks still loses every race: at 0.9 Mbit/s, 3 MiB were not committed in 300 s.
Longer turns would make the other writers' requests time out. No script shows it within 30 s, because the first turn follows four lost attempts of over 20 s each.
At feature level 1, `MergeAppends` still moves at most 1 MiB, as documented, because a larger move needs slices, which v0.1.0 cannot read. `WaitForTurn` serves such a program.

A tester, a model, found that remainder independently, as guides-7 (M17, GO9), with that of library-12, where `maxExpiredTurnCount` ends a rebase:

- A mount behind an uplink of 320 kbit/s appended 1,000,000 bytes, while another mount appended a line each second. After 300 s it had sent 11 MB and committed nothing, in 2 of 2 runs
  and on fd9302c. `close` returned only after the other writer had stopped, and nothing was logged. Alone, the append took 29 s. At 1 Mbit/s, it committed at its fifth upload.
- A client behind 400 kbit/s edited every 64th block of 4 KiB in 96 MiB with `Rebase`, while another edited their successors every 7 s. It got `ErrConflict` after 295 s,
  in 2 of 2 runs. Beside one such commit, it succeeded in 147 s.

A new tester, a model, appended 3 to 7 MB across paused block servers, a paused catalog, signals, a kill and ended leases, lost no acknowledged byte, and found mappers-4.

From feature level 3 on, the [combiner](../serial-patches.md) rebases an edit that is alone in its transaction and sets no attribute, so its client uploads no tree again.
`TestLargeRebasedEditCommitsOverASlowLink` was seen to fail without that. The mount's appends, and every other rebase, still need a turn of at most 20 s.
