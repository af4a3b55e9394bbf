# names-3: `restore -r` revives the temporary file of a completed save

Status: fixed

Found by the names tester, a model.

The first fix of [mount-20](bug-mount-20-save-with-backup.md) recorded the rename as a removal. It is a plain rename again.

Test: `TestSavesByRename`, "a save's last step is a rename". It fails without the fix and passes with it. The bug's script passes.

Cost: none.
