# applications-7: A conflict copy has the original's inode number

Status: fixed

Found by the applications tester, a model.

The diverted inode was registered under the copy's identity, and passed its number on. Since the fix of mount-7, a diverted inode keeps the identity of its file.

Test: `TestStateOfAFileOutlastsItsInode`, "a conflict copy has its own inode number". It fails without the fix and passes with it. The bug's script passes.

Cost: none.
