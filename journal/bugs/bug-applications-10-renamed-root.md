# applications-10: After a rename of its root, a mount gives `ESTALE`

Status: fixed

Found by the applications tester, a model.

The root kept its first path, so every directory seemed to have just moved. [applications-1](bug-applications-1-directory-swap.md) deletes that check. The relocation of `..` also compared paths with the root's, and now reads the root's path again before it concludes that a directory has moved.

Test: `TestEachCallResolvesCurrentNames`, "a renamed root". It fails on fd9302c's binary and passes with the fix. The bug's script passes.

Cost: None.
