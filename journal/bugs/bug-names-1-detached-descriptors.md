# names-1: A save with a backup detaches the descriptors of the new file

Status: fixed

Found by the names tester, a model.

The first fix of [mount-20](bug-mount-20-save-with-backup.md) copied and removed the temporary file, which changed its identity. That step is a plain rename again.

Test: `TestSavesByRename`, "a save's last step is a rename". It fails without the fix and passes with it. The bug's script passes.

Cost: none.
