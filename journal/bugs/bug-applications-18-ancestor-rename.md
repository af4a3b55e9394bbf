# applications-18: Renaming an ancestor of a working directory fails its relative saves

Status: fixed

Found by the applications tester, a model.

The detection of moves answered `ESTALE` once for each directory of the path, and the kernel retries once. [applications-1](bug-applications-1-directory-swap.md) deletes it.

Test: `TestEachCallResolvesCurrentNames`, "a renamed ancestor". It fails on fd9302c's binary and passes with the fix. The bug's script passes.

Cost: that of applications-1.
