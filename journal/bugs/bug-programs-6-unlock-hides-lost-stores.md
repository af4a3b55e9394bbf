# programs-6: Just after a timeout, an unlock succeeds and drops the stores through a mapping

Status: fixed

Found by a tester, a model, on 762d099: under pauses with `--timeout 2s`, a counter under `flock` acknowledged one value
twice. It breaks L4. The script passed in 3 of 3 runs on fd9302c.

For 250 ms after another process's `close` of the file has timed out, `isQueuedBehindTimeout` refuses writes before they reach
a draft. That includes the writeback which an unlock starts. The kernel drops the page, `publishBeforeRelease` finds no draft,
and the unlock succeeds. There is no recovery name and no local copy. [programs-7](bug-programs-7-lapsed-lock-drops-stores.md)
also loses a refused writeback.

`unlock_hides_lost_stores.sh` showed it in 3 of 3 runs.

Fix: a writeback always runs. `TestWritebackAfterAnotherHandlesTimeoutIsCommitted` failed without the fix, and passes with it. The script passes.
Cost: in an outage, it waits for its own timeout.
