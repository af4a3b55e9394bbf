# recorded-49: Locks detect no deadlock, and a dead client delays a new leader's exclusive locks

Status: open

Recorded in docs/locks.md by a developer, a model.

Two processes that waited for each other's POSIX locks waited until a signal, where Linux gives one `EDEADLK`. That part is fixed: a waiting request lists the locks of its process,
and the leader refuses the newest request of a cycle. The mount reads the waiter's system call to exempt open file description locks, which another thread may release.
`TestLockCycles` failed without the fix, and passes with it, as does the first script. Cost: a waiter that holds other locks sends 4 to 5 requests a second.

What remains, as `recorded-49_dead_client_delays_locks.sh` shows:
Shared locks are only in memory, so a new leader cannot know which files a silent client has locked. Granting earlier would break mutual exclusion, and avoiding the wait needs a log entry for each shared lock.

A new tester, a model, got `EDEADLK` for a cycle on one mount and on two, and none after six waits that a signal had ended.

A second reader, a model, saw no false `EDEADLK` on two mounts with 12 waits that a signal interrupted, ordered POSIX locks, threads with open file description locks, and three SQLite writers.

**Considered again for level 3, and not built.** Each of these logs a superset of a holder's shared locks, so that a new leader waits only for the holders of the requested file.

| what is logged | cost | a dead client still delays every file if |
| --- | --- | --- |
| each file, at a lease's first shared lock on it | an entry for each open of a new file by HDF5: 1,570 a second in [the benchmark](../locks.md) | never |
| the first 16 such files of a lease, then "any" | up to 17 entries for each lease | it has read more files, as every render node has |
| a holder's files once it has been silent for 3 s | a second state of registration | it died with the leader, or just before |

Only the first closes the bug, and it makes readers write the log. The delay loses nothing, and `lease end` ends it.
