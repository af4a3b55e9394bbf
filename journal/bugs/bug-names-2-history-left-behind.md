# names-2: A rename from `NAME.new` to an absent `NAME` leaves the history behind

Status: fixed

Found by the names tester, a model.

The first fix of [mount-20](bug-mount-20-save-with-backup.md) began that rename with a copy. It is a plain rename again.

Test: `TestSavesByRename`, "a save's last step is a rename". It fails without the fix and passes with it. The bug's script passes.

Cost: none.
