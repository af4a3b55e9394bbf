# applications-15: Restoring a backup with `mv` is a conflict on a single mount

Status: fixed

Found by the applications tester, a model.

After a diversion the name got a new inode, which did not know that this mount had committed its version. The record of [applications-22](bug-applications-22-inode-number.md) has that.

Test: `TestStateOfAFileOutlastsItsInode`, "a backup is restored after a killed save". It fails without the fix and passes with it. The bug's script passes.

Cost: that of applications-22.
