# final-1: an interrupted unlock succeeds although its commit fails

Status: fixed

Found by a tester, a model, on 6690dde, as one lost update in a record of three mounts under faults. The cause comes from reading.

- A first script showed it in 4 of 4 variants (`flock` or a range; an expired lease or a quota). Its control, without the signal,
  passes in 4 of 4. Promises: L4, M8. Also on fd9302c, in 4 of 4.
- Trigger: an unlock has waited 2 s for the cluster, the process handles SIGHUP, SIGINT, SIGQUIT or SIGTERM (only SIGHUP was run),
  and the unlock's commit then fails.
- Harm: the unlock returns 0, and the file keeps its old content. The writes are under a conflict name or in a local copy, and a
  later `fsync` or `close` of the descriptor returns the error.
- Cause: the watchdog answers an `unlockRequest` with `EINTR` (`serveFile` in internal/mount/supervisor.go), assuming that the process
  does not repeat it. The kernel or Python does repeat it. The first handler's error is discarded. The second waits on `orderMutex`,
  finds no range in `listWrittenInodes` (lock_release.go), and returns 0.

The watchdog answers an unlock, and a shared request by a holder of an exclusive range, with `EIO`, which nothing repeats. The
handler runs on, so the writes may still be committed. A blocking downgrade had the same mistake: after any signal, its commit's
error became `EINTR`. Only the wait for the lock now returns that.

`TestInterruptedReleaseFails` and `TestInterruptedDowngradeReportsItsCommit` failed without the fix, and pass with it, as does the
script. Cost: an interrupted unlock reports `EIO` even if its commit then succeeds.

A new tester, a model, ran `test/mounthistory`, whose faults include SIGHUP during outages, for 58,000 events, and no acknowledged
update under a lock was lost.
