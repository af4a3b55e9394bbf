# recorded-91: Random seeds missed several deliberate mistakes

Status: not a bug

Collected from the journal by a model: Random seeds missed three deliberate consensus bugs, a committed closed patch, and usually a forgotten frontier. The row cache, write buffer and read groups were only reviewed. consensus-core.md:57, simulation.md:104, independent-check.md:239.

These mistakes were planted to measure the random search, and none is in the product. The lead, a model, checked that each subject has a test in CI.
The mistakes were not planted again; consensus-core.md and simulation.md record that the first five tests fail with them.

| subject | tests |
| --- | --- |
| the three consensus mistakes | `TestPollReplyWaitsForPendingWrites`, `TestRecoveryPollsMembersWhoseAdditionIsNotApplied`, `TestMembershipChangeDoesNotOverrideALaterSnapshot` |
| a committed closed patch | `TestClosedPatchRefusesBatch`, `TestRefusedPatchCannotBeFoldedLater` |
| a forgotten frontier | `TestSkippedFamilyKeepsEarlierFrontier`, `TestR9SkippedFamilyStaysDirtyAndKeepsItsFrontier` |
| the row cache and write buffer | `TestCommandsMatchMapModel`, `TestPrefetchNeverCachesAStaleRow`, `TestSnapshotsOfAWriteBufferKeepValuesOfEverySize` |
| read groups | no directed test; `test/history` linearizes every read of real replicas |
