# calls-10: Contended merges and directory clones ignore `RequireUnlockedName`

Status: fixed

A tester, a model, suspected it from reading. Neither request has a field for the names, so both committed without the check.

A merge with such a condition is now rebased by the client, and sent as a strict commit. `CommitDirectoryClone` refuses the condition with `fs.ErrInvalid`.

`TestContendedMergeRequiresItsUnlockedNames` and `TestDirectoryCloneRefusesUnlockedNames` were seen to fail before the fix.
Cost: such a merge waits for its turn, and such an append gets `ErrConflict` instead of being moved. The mount uses neither combination.

A new tester, a model, got `ErrLocked` for a contended merge and `fs.ErrInvalid` for a directory clone on real
processes.
