# names-6: An open new file cannot replace a file that has its own write grant

Status: fixed

Found by the names tester, a model.

The fix of [mount-12](bug-mount-12-rename-before-close.md) writes under a random name beside the target. The rename now asks whether the user may create one, and otherwise the file is written to the target.

Test: `TestSavesByRename`, "a replacement needs only its own grant". It fails without the fix and passes with it. The bug's script passes.

Cost: one request for such a rename. For that user, the new file keeps the target's identity, as in mount-12.
