# recorded-66: Seeds that passed only with a changed schedule, or ran too long

Status: fixed

Collected from the journal by a model.
The journal recorded six such seeds. Each was replayed on its commit, on a busy 32-core VM. A fix was enabled only after the failure had begun, so it could not change
the schedule that led there.

| seed | commit | without a fix | result |
| --- | --- | --- | --- |
| 204448 | 2362a8e | Fails: a client asks only catalog-3 and catalog-4 for an hour | **Not the bug that 9d6a431 fixed,** but the stale hint of [recorded-63](bug-recorded-63-no-leader-answers.md). With ffec0e0 from 11h20m, the call returns in 0.7 s and the seed passes |
| 200608 | 2362a8e | Over 11,000 `PutBlocks` a minute | With 9d6a431's route check from 18h34m20s, they stop and the seed passes. About 110 reservations a second continue for 15 minutes, and store nothing |
| 195, 248 | ec52bac | Both pass, in 76 s | Before 02c7255 a schedule depended on the host name, so these may not be the recorded runs |
| 14, 21 | a9f7173 | Both pass, in 404 and 367 s of CPU time | They converge within 9 h 14 min of virtual time. Only the campaign's limit on real time had failed them |

The journal attributes the slowness of 14 and 21 to the oracle, which lists the rows of failed uploads again after each change. They were not profiled.
The two real failures have their fixes and tests under recorded-63 and 9d6a431. None of 1,107 new seeds on later code exceeded 200 s.
