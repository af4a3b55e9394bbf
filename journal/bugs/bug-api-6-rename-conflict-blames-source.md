# api-6: A `Rename` whose destination exists reports its source as absent

Status: fixed

Found by a tester, a model, on d2eca42. The cause comes from reading.

- Script: `rename_conflict_blames_source.sh`. Promise: GO7. Passes on fd9302c: a regression of the fix of library-9.
- Harm: `ConflictError` has the source's path and no `Current`, and does not match `fs.ErrExist`.
- Cause: `completeConflict` (commit.go) looks up the source in the committed state, although an earlier operation has moved it.

**Fix.** The source is looked up at its origin before the earlier operations (api-4). It is reported only if it has another version, or
if the destination's precondition is known to hold. An absent source is no evidence, because the catalog reports that as not found. No cost.

**Test.** Both cases of `TestConflictOfARenameAfterAnEarlierMoveOfItsSource` were seen to fail before the fix. The script passes.
