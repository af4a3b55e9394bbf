# names-9: A temporary file that was moved away intact gets a conflict copy

Status: fixed

Found by the names tester, a model.

The fix of [applications-16](bug-applications-16-sequential-steps.md) looked for the file only under its own name and its target's. It now also looks it up by inode. Feature level 1 has no such lookup, and keeps the needless copy.

Test: `TestSavesByRename`, "a moved temporary file is not copied". It fails without the fix and passes with it. The bug's script passes.

Cost: none.
