# calls-15: A conflict with an entry of the same transaction does not match `fs.ErrExist`

Status: fixed

A tester, a model, found it. `Symlink` to a path, then `Rename` to it, gave only `ErrConflict`: the match
required `Current`, which describes the committed state.

Such a conflict now matches `fs.ErrExist`, with a nil `Current`. `TestConflictWithAPathThatAnEarlierOperationCreatedMatchesErrExist` was seen to fail before the fix. No cost.

A new tester, a model, tried all 36 pairs of six operations that create one path, and each conflict matched
`fs.ErrExist`.
