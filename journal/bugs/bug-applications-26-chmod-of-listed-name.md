# applications-26: After a listing, `chmod` changes the file that was renamed away

Status: fixed

Found by the applications tester, a model.

The kernel had cached the listed name, and `chmod` looks like `fchmod`. [applications-1](bug-applications-1-directory-swap.md) has the fix.

A change of attributes that loses a race against a removal or replacement, within 1 s of the file's lookup, now succeeds and is ordered before it, as on a local disk. That part has no test of its own.

Test: `TestEachCallResolvesCurrentNames`, "chmod of a listed name". It fails on fd9302c's binary and passes with the fix. The bug's script passes.

Cost: that of applications-1.
