# mount-12: A file that is renamed before its first commit takes the target's identity

Status: fixed

Found by the mount tester, a model.

The rename became a write to the target, so another mount's range writes and locks applied to the new file.

The commit now writes the file under a random name, removes the target at its expected version, and renames, in one transaction. Committing at the rename would publish half a
save. Renaming over the target instead of removing it gives the file another version than the one that the commit keeps open. The target is addressed by name, so one that was renamed away is a conflict.

Test: `TestSavesByRename`, "a rename before the close replaces the identity" and "can conflict". It fails without the fix and passes with it. The bug's script passes.

Cost: after a conflict or a refusal by a quota, such a file is uploaded a second time, because a transaction cannot drop operations.
