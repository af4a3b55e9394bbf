# recorded-95: Client suspension, systemd restarts and sweeping past an offline store are untested

Status: not a bug

Collected from the journal by a model: Client suspension, sweeping past an offline store, systemd restarts and sandboxing, a full audit ring. client-session.md:31, assumptions-review.md:42,47, monitoring.md:20.

The lead, a model, tested these. None showed a fault.

| case | test | with the code broken |
| --- | --- | --- |
| A lease expires during a suspension | `TestLeaseThatExpiredDuringASuspensionIsNotUsedForNewWork`, with a simulated clock | Fails if `mayHaveExpired` ignores the wall clock |
| The sweeper stops waiting for an offline store | `TestSweepContinuesAfterSpoolDiskHangs` | Fails if `runUnlessOffline` waits without limit |
| systemd restarts each killed unit, in its sandbox | `test/operations/check_units.sh`, under a private user manager that runs as root | Not tried |

A further test hung the disk at each of a sweep's 29 writes, and the other store was always swept. It detected neither of two deliberate mistakes, so it was not kept.
The cost of a full audit ring is still unmeasured; nothing is promised about it.
