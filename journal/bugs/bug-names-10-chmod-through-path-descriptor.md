# names-10: `chmod` through the `O_PATH` descriptor of a deleted file changes its successor

Status: fixed

Found by the names tester, a model.

The fix of [connectors-17](bug-connectors-17-reopen-of-replaced-file.md) refused writes through an inode that shows a replacement, but not changes of attributes. They now get `ESTALE` too.

Test: `TestSavesByRename`, "a reopened descriptor stays apart". It fails without the fix and passes with it. The bug's script passes.

Cost: none.
