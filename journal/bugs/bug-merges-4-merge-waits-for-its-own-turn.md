# merges-4: A merge waits 20 s for the turn of its own transaction

Status: fixed

A tester, a model, found it on 3cf80f6. After `Transaction.WaitForTurn`, a commit with `Merge` took 20 s instead of 24 ms, although no other writer was active (O12).
fd9302c lacks that method, which came with the fix of recorded-50.

**Cause.** From reading: on a contended file `commitMerge` skips the strict attempt, which alone ends a turn. The combiner's `HoldTurn` queues behind that turn,
and the client extends it up to `MaxTurnDuration`.

**Test.** A script showed it in 2 of 2 runs, and its control passes.

**Fix.** A merge that holds a turn begins with a strict attempt, which ends the turn.

**Test.** `TestMergeDoesNotWaitForItsOwnTurn` was seen to fail without the fix. The script passes.

**Cost.** None.

A new tester, a model, saw commits with `Merge`, `MergeAppends` and `Rebase` take under 20 ms after `WaitForTurn` on a contended file.
