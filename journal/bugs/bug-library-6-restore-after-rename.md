# library-6: A recursive `Restore` after a `Rename` in one transaction restores an empty directory

Status: fixed

The library tester, a model, found it. The relinking was planned on the state before the commit.

The leader executes the commit's operations on a private snapshot, and plans each restore when it reaches it.

`TestRestoreIsPlannedAfterTheEarlierOperationsOfItsCommit` failed without the fix. The script passes. Cost: such a
commit is executed once more on the leader.
