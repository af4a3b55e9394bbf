# recovery-14: `trust-disk` applies a commit that `resolve` had aborted

Status: fixed

Found by the recovery tester, a model. The whole uncommitted suffix was applied. Dropping it would lose acknowledged commits, and
requiring `--force` after any later term would affect every replica that is merely behind.

A witness now also stores the first index of the last 64 terms. `trust-disk` stops at the first entry that those contradict. A
term that no answering witness has stored remains unknown, like its commits.

`TestOverrideOmitsEntriesThatALaterLeaderOverwrote` fails without the fix, and the tester's script passes. Cost: up to 2 KB in each call, and
a new file, `TERMS`, which earlier releases neither read nor keep.
