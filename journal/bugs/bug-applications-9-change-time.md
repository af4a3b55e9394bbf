# applications-9: `git rebase` finds local changes in a clean tree

Status: fixed

Found by the applications tester, a model.

git records `fstat` before `close`, whose commit replaced the change time by the catalog's. The mount now reports the time of the last write while the entry's change time is that of its own commit. The record of [applications-22](bug-applications-22-inode-number.md) keeps both.

Test: `TestStateOfAFileOutlastsItsInode`, "a commit keeps the change time". It fails without the fix and passes with it. The bug's script passes.

Cost: other mounts report a slightly later change time for that version.
