# applications-19: After a save by Vim or Emacs, a file's earlier versions cannot be found

Status: fixed

Found by the applications tester, a model.

The history moved with the rename to `NAME~`, and `.cowstore-versions` listed no deleted names. It now lists them, from feature level 2 on. A rename to `NAME~` also counts as a backup, which leaves the history at `NAME`; `TestSavesByRename` checks that.

Test: `TestEachCallResolvesCurrentNames`, "the versions of a deleted file". It fails on fd9302c's binary and passes with the fix. The bug's script passes.

Cost: None.
