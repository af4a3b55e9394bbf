# api-6: A `Rename` whose destination exists reports its source as absent

Status: open

Found by a tester, a model, on d2eca42. The cause comes from reading. No fix was attempted, because time ran out.

- Script: `rename_conflict_blames_source.sh`. Promise: GO7. Passes on fd9302c: a regression of the fix of library-9.
- Harm: `ConflictError` has the source's path and no `Current`, and does not match `fs.ErrExist`.
- Cause: `completeConflict` (commit.go) looks up the source in the committed state, although an earlier operation has moved it.
