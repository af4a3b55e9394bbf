# history-4: A paused former leader grants an exclusive lock that another client holds

Status: fixed

Found by the history tester, a model.

The leader skipped the read barrier for every set of exclusive ranges, on the assumption that a log entry had confirmed its leadership. An unchanged set logs nothing. The barrier is now skipped only after a log entry, or if nothing remains held. Name locks share the code.

Test: `TestFormerLeaderConfirmsNoExclusiveLock`. It fails without the fix and passes with it. The bug's script passes.

Cost: a read barrier when a holder requests an exclusive range again.
