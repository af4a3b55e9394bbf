# Commit outcomes after a lease ends

## Problem

A command that exits with "outcome unknown" tells the user to run `cowstore resolve`. If results are deleted with the
lease, that works for at most `lease_ttl`, and not at all once the client has released the lease.

## Decision

An ended lease keeps its row and its unreceived results for 24 hours of epochs. The row has the transactions that
closed while the lease was live, so the catalog can prove each answer:

| State of the transaction | Answer |
| --- | --- |
| has a stored result | that result |
| was still open when the lease ended | refused: a commit would have closed it, and none can apply now |
| closed, and its result was dropped | unknown |
| the lease's row is deleted | unknown |

R7 forbids "refused" once the lease is gone. Here the lease counts as gone when its row is deleted. The row protects no
block: all its transactions join the frontier when the lease ends. The cost is one row per lease and its last results.

One result row per transaction suffices, because attempt numbers increase: a lower attempt was refused or never ran.

A lease with more than 16,384 gaps in its closed set is ended. Refusing only the commit that exceeds the limit was
rejected: in a merge, the patch's transaction is closed after the shared write has been applied. The first version had
that fault in another form. When one patch ended its lease, the next patch of that lease in the batch was answered
"refused" although it had committed. It was found by reading, and `TestFoldedPatchCommitsWhenBatchEndsItsLease` covers it.

## Mistakes made on purpose

Each was made alone, and each failed a test in `internal/catalog`.

| Mistake | Test |
| --- | --- |
| A purge deletes the root during a mark | `TestRootsOfMarkingRevisionOutlivePurge` |
| The combiner's commit tests only its own transaction | `TestClosedPatchRefusesBatch` |
| A merge conflict is not logged | `TestRefusedPatchCannotBeFoldedLater` |
| "Refused" once the lease's row is gone | `TestOutcomesAfterLeaseEnds` |
| A root may have another family than its base | `TestCommitRefusesUnprotectedRoot` |
| An observed epoch equal to the retired epoch allows a purge | `TestPurgeWaitsForObservedEpochAboveRetiredEpoch` |
| Pins are ignored | `TestPinsHoldOneVersion` |
| A refusal is dropped while its transaction is open | `TestRefusalIsFinal` |
| A directory clone holds no epoch | `TestDirectoryCloneSurvivesDeletionOfSource` |
| A purge does not make the family dirty | `TestCommitAndPurgeMarkFamilyDirty` |
| An old renewal is applied | `TestDelayedRenewalIsIgnored` |
