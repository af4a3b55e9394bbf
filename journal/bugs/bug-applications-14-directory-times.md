# applications-14: `tar` reports that a directory changed as it was read

Status: fixed

Found by the applications tester, a model.

A commit at `close` changed the directory's times, which the kernel had cached for 100 ms. [applications-1](bug-applications-1-directory-swap.md) ends that caching.

Test: `TestEachCallResolvesCurrentNames`, "a directory's times after a commit". It fails on fd9302c's binary and passes with the fix. The bug's script passes.

Cost: a catalog lookup for each `stat` of a directory.
