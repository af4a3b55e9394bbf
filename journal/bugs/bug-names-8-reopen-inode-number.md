# names-8: A reopen gives two files one inode number

Status: fixed

Found by the names tester, a model.

A reopen for reading moves an inode to the file that has replaced its own, whose later inodes then took its number. Such an inode no longer passes its number on.

Test: `TestSavesByRename`, "a reopened descriptor stays apart". It fails without the fix and passes with it. The bug's script passes.

Cost: none.
