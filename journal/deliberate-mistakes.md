# Deliberate mistakes

A passing test proves little until it has been seen to fail. Each change below was made on purpose, and the test beside it
failed. The last column names the entry that recorded the run; those runs were not repeated. "Here" means one change at a time with
`go test -overlay`, and "new" that the test was written for this table.

## Simplifications that lose data

| mistake | test | run |
| --- | --- | --- |
| Mark from current state instead of revision `R` | `TestR8RootsAndMarkedFamiliesAreFixedWhenTheCycleBegins` | gc-coordination |
| Decide that a family is dirty while its versions are scanned | the same | gc-coordination |
| Sweep with a result that skipped a family which the catalog did not | `TestR9ResultThatSkippedAnotherFamilyIsVoid` | gc-coordination |
| Begin a cycle while the previous one marks | `TestNoCycleBeginsOrIsReleasedWhileOneIsMarking` | gc-coordination |
| Forget a skipped family's earlier frontier | `TestR9SkippedFamilyStaysDirtyAndKeepsItsFrontier` | gc-coordination |
| Keep uploaded blocks when rebasing onto another family | `TestRebaseOntoAnotherFamilyUploadsItsBlocksAgain` | client-session |
| The combiner tests only its own transaction in R6 | `TestClosedPatchRefusesBatch` | commit-outcomes |
| Report a merge conflict without logging it | `TestDuplicateOfARefusedPatchNeverCommits` | combiner |
| Answer "refused" once the lease and its results are gone | `TestOutcomesAfterLeaseEnds` | commit-outcomes |
| Leave an unknown commit out of the observed epoch | `TestCommitWithAnUnknownOutcomeHoldsTheObservedEpoch` | client-session |
| A joining replica adopts a sweep state before its `missing` rows | `TestR11JoinAdoptsSweepStateTogetherWithItsRows` | sync-and-release |
| Test R11, then insert the `missing` row in a later step | `TestR11AddMissingDoesNotUndoAConcurrentSweep` | here, new |
| Release a former member across its restart | `TestR13ReleaseDoesNotSurviveARestart` | sync-and-release |
| Delete a partition copy that the map does not list | `TestR13UnlistedCopyIsKeptAndRegistered` | sync-and-release |
| Mark only dirty families in a full pass | `TestFullPassKeepsFamiliesThatAreNotDirty` | gc-coordination |
| Keep the sweep state when rebuilding an index | `TestDamagedIndexIsRebuiltWithSweepStateReset`; for one lost record, `TestCorruptionInTailResetsSweepStateAndKeepsLaterRecords` | here |

For R11, `AddMissing` read the sweep state before it took the maintenance lock. The repair package's test of this rule still passed,
because its sweep ends before `AddMissing` is called.

## Dropped syncs

Pebble runs without its write-ahead log, so each flush counts as a sync.

| package | sync | test | run |
| --- | --- | --- | --- |
| `raftlog` | a record, or a new file before its rename | `TestScenario10LogSurvivesAFailureAtEveryOperation` | here |
| | the directory, after a new segment's rename | the same | here |
| | the last segment, on opening | the same | here |
| | the directory, on opening | the same | here |
| | the directory's parent | `TestNewLogDirectorySurvivesACrash` | here, new |
| | the directory, before recycling a segment | `TestSegmentIsNotRecycledBeforeItsSuccessorIsDurable` | here |
| | the directory, after recycling a segment | `TestRecycledSegmentDoesNotReturnAfterACrash` | here, new |
| `consensus/core` | the state, at bootstrap | `TestBootstrappedStateSurvivesACrash` | here, new |
| | the state, before the log is truncated | `TestScenario22CrashesDuringApplyAndSnapshotsKeepHashesEqual` | consensus-core |
| `state` | the flush in `Sync` | `TestScenario22AppliedIndexIsAtomicWithState` | here |
| `store` | a group of puts; the segment directory | `TestCrashAtEveryOperation` | store-index-and-recovery |
| | the identity file; the store's directory path | the same | store-index-and-recovery |
| | `Sync` and `SyncData` of the index's files | the same | store-index-and-recovery |
| | flush before a hole or an unlink; in `DropReplica`; in `AddMissing` | the same | store-index-and-recovery |
| | a segment before its replay; its directory | `TestRecoverySyncsRecordsThatItIndexes` | store-index-and-recovery |
| | flush of a new replica | `TestCrashAtEveryOperation` | here |
| | flush after recovery | `TestRebuiltIndexIsDurableAndAcceptsPuts` | here, new |
| | flush in `SyncRevision` and `Close` | `TestSyncedRevisionSurvivesACrash` | here, new |
| | flush of deleted rows in `Reclaim` | `TestReclaimFlushesDeletedRows` | here, new |
| | flush in a repeated `DropReplica` | `TestRepeatedDropFailsUntilItIsDurable` | here, new |
| | flush at a checkpoint | `TestCheckpointFlushesTheIndexAfter256MiB` | here, new |
| `gc/worker` | flush after a sweep | `TestSweepThatFreesNothingSurvivesACrash` | here, new |
| `repair` | the revision of a new era | `TestRestoringOneBackupTwiceReusesNoID` | catalog-restore |
| `atomicfile` | a backup or configuration before its rename; its directory | `TestSaveSyncsBeforeAndAfterTheRename` | here, new |
| `transfer` | a download before its rename | `TestDownloadIsSyncedBeforeItsRename` | here, new |

The last two use the real file system, so they check the order of system calls with `strace`, and are skipped without it.

The first checkpoint test waited for the index's list of files to change, and passed without the flush. It now looks for the row's
digest in those files.
