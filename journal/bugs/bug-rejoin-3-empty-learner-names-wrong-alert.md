# rejoin-3: An empty learner names the wrong cause when the only voter has lost its disk

Status: fixed

Seed 1877 of `TestRandomDisasters`: the learner reports `catalog_not_member` where the test expects `catalog_disk_unverified` ([found here](../intact-half.md)).

**Cause.** While a third member is silent, a learner ends its recovery with a new Raft ID and an empty log. It then forgot the membership that the recovery had found, and had none until its first snapshot.

**Fix.** The status and the pings use that membership meanwhile.

**Test.** `TestEmptyLearnerReportsTheDiskOfTheOnlyVoter` failed without the fix. The seed no longer reaches this state.
