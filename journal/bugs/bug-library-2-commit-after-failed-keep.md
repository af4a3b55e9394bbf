# library-2: `Commit` after a failed `CommitOrKeep` stores only a deleted entry

Status: fixed

The library tester, a model, found it. The second commit of `CommitOrKeep` was refused, and left the recovery path and
its removal in the open transaction. A later `Commit` returned nil and published nothing.

`CommitOrKeep` restores the file's options and the transaction's operations if keeping fails.
`TestCommitAfterAFailedKeepPublishesTheOriginalPath` failed without the fix. The script passes. There is no cost.
