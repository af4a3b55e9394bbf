# applications-2: After a directory swap, `open` of a listed name and `chdir` reach the archive

Status: fixed

Found by the applications tester, a model.

Neither call sent a LOOKUP, because the kernel had cached the names. [applications-1](bug-applications-1-directory-swap.md) has the fix and its cost.

Test: `TestEachCallResolvesCurrentNames`, "a listed name after a directory swap". It fails on fd9302c's binary and passes with the fix. The bug's script passes.

Cost: that of applications-1.
