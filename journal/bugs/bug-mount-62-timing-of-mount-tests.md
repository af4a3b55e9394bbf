# mount-62: Some tests of the mount depend on timing or on their environment

Status: fixed

A developer, a model, ran 13 recent scenarios of `test/mount` with a stall of 2.2 s before each step, and again with a paused leader before each step, at the
feature levels that they support. One failed: `testReleaseBeforeWaitersRequest`, with `EBUSY`. No assertion or limit has changed.

| assumption | how it was found | fix |
| --- | --- | --- |
| A lock request follows `O_TRUNC` within the documented 1 s, in six scenarios | that failure | `truncateBeforeLock` repeats both calls after a longer stall. The scenario then passed with the stalls |
| A node has stopped when `kill` returns from SIGSTOP | reading | `signalNodes` waits for the stop of all threads |
| `signal.Reset` restores the earlier handler of SIGHUP. Under `nohup` it ignores the signal, which `testHangup`'s mount would inherit | reading | `signal.Stop` |

A wrong guess: that another test's child, waiting in `execve` for a FLUSH to a stopped mount, blocks the search for holders. In an experiment, `close` still committed at once.
