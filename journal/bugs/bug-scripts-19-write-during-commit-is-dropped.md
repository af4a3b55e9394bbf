# scripts-19: Python acknowledges and drops a write during another thread's commit

Status: fixed

The tester of scripts, a model, found it. Neither call raised.

**Cause.** The write entered the buffer after the commit had flushed it.

**Fix.** A commit holds a lock of each file, so the write waits and raises `ValueError`, or aborts the transaction.

**Test.** `test_write_during_a_commit_is_not_acknowledged` was seen to fail without the fix.

**Cost.** One lock for each write.

A new tester, a model, raced 30 commits with a writing thread: 29 raised `AbortedError` and none dropped a write, against 24 wrong sizes on fd9302c.
