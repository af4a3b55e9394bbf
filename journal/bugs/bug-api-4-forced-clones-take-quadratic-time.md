# api-4: Forced clones need one refused commit for each mispredicted path

Status: fixed

Found by a tester, a model, on d2eca42. The cause comes from reading.

- Script: `forced_clones_take_quadratic_time.sh`. Promises: U8, and the 10,000 operations of docs/go-library.md. Passes on fd9302c: a regression of the fix of library-7.
- Harm: a directory rename and 3,000 forced clones onto its files have not committed after 30 s on an idle cluster. fd9302c takes 0.1 s.
- Cause: `predictDestination` (forced_clone.go) ignores earlier operations that create the path, and `commitStrict` corrects one file for each attempt, which resends all operations.

**Fix.** `findOrigin` follows the path back through the earlier operations, and the prediction looks up that origin, or its last version
below a restore. A path that an earlier operation writes needs no prediction. A conflict with another writer repeats all lookups, and
after 8 such conflicts existing paths are sent with `Force`. A wrong prediction now tries absence before `Force`; before, a clone lost its
attributes after a removal by inode path.

**Limits.** A refused commit for each path remains if the transaction names that entry by both kinds of path, if a restore omits it,
or if another writer changes it at its origin after the last lookup. The result is right in those cases.

**Test.** `TestForcedClonesAfterOtherOperationsNeedOneCommit` (41 or 81 commits), `TestForcedClonesBesideAnotherWriterOfAllPaths` (321) and
`TestForcedClonesAfterARemovalByInodePathInheritAttributes` were seen to fail before the fix. The script passes, in 2.5 s on a loaded 8-core VM.

**Cost.** Each forced clone scans the earlier operations, as before, and is looked up again after a lost race.
