# saves-5: A `chmod` of the target hides the conflict with a save that keeps a backup

Status: fixed

Found by the saves tester, a model.

The change time is the only evidence of the other save's rename in [mount-20](bug-mount-20-save-with-backup.md), and the mount's own `chmod` replaced it. The inode now keeps the time from before such changes.

Test: `TestSavesByRename`, "a save with a backup causes a conflict". It fails without the fix and passes with it. The bug's script passes.

Cost: none.
