# mount-21: Another mount's `touch` makes a rename publish an empty file

Status: fixed

Found by the mount tester, a model.

The lookup detached the uncommitted file, so the rename moved the other mount's. A new file now follows an empty entry, and its rename then commits it first. If the other entry has content, a rename of that name fails with `EBUSY` while the new file is being written.

Test: `TestSavesByRename`, "another machine creates the temporary name". It fails without the fix and passes with it. The bug's script passes.

Cost: none.
