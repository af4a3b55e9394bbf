# recorded-49: Locks detect no deadlock, and a dead client delays a new leader's exclusive locks

Status: open

Recorded in docs/locks.md by a developer, a model.

Two processes that wait for each other's POSIX locks wait until a signal, where Linux gives one `EDEADLK`. Detection needs a graph of the waiters in the leader, which we did not attempt:
a request does not show whether it is for an open file description lock, for which Linux reports no deadlock, so valid programs with threads would get errors.

Shared locks are only in memory, so a new leader cannot know which files a silent client has locked. Granting earlier would break mutual exclusion, and avoiding the wait needs a log entry for each shared lock.
