# connectors-7: After a released lock, a change in place is merged into an empty save

Status: fixed

The connectors tester, a model, took and released a lock, and then patched a file that another mount saved empty. The
exception for lock files applied to any inode that had ever used a lock. It requires that the editors [hold
one](bug-mount-11-reader-lock-merges-saves.md).

`testSaveAfterReleasedLock` failed on the code without the fix, and passes with it. Its script passes. Cost: none.
