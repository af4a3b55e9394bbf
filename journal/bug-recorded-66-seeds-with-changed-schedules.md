# recorded-66: Seeds that passed only with a changed schedule, or ran too long

Status: open

Collected from the journal by a model.
The journal recorded six such seeds. Each was replayed on its commit, on a busy 32-core VM. A fix was enabled only after the failure had begun, so it could not change
the schedule that led there.

| seed | commit | without a fix | result |
| --- | --- | --- | --- |
| 204448 | 2362a8e | Fails: a client asks only catalog-3 and catalog-4 for an hour | **Not the bug that 9d6a431 fixed,** but the stale hint of [recorded-63](bug-recorded-63-no-leader-answers.md). With ffec0e0 from 11h20m, the call returns in 0.7 s and the seed passes |
| 200608 | 2362a8e | Over 11,000 `PutBlocks` a minute | With 9d6a431's route check from 18h34m20s, they stop and the seed passes. About 110 reservations a second continue for 15 minutes, and store nothing |
| 195, 248 | ec52bac | Both pass, in 76 s | Before 02c7255 a schedule depended on the host name, so these may not be the recorded runs |
| 14, 21 | a9f7173 | Both were stopped after 170 s | Open. In 80 s they reached 15 h and 4 h of virtual time, with 29,000 and 11,000 puts |

**What remains.** Time ran out before 14 and 21 were run to their end, or with the later fixes for repeated puts. The journal attributes their slowness to the oracle,
which lists the rows of failed uploads again after each change. Neither has shown a violation. None of 390 new seeds on this round's code exceeded 200 s, so no test shows it.
