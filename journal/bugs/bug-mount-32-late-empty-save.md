# mount-32: `: > file` returns before its commit on a busy machine

Status: fixed

Another developer, a model, saw `testRedirection` fail on a loaded 32-core VM, each time after 5 s. The close of an
emptied file searches all descriptors of all processes for a recipient. It timed out, so the commit followed the close.
Any unrelated queued descriptor had the same effect.

The mount skips that search if the opener has duplicated the descriptor, has no socket, and has passed it to no child.
Otherwise it scans the processes in parallel. The other late commits are in
[recorded-8](bug-recorded-8-close-before-commit.md).

`testRedirectionBesideQueuedDescriptor` failed on the code without the fix, and passes with it. It has no script. Cost:
none.

A close that finds only a queued descriptor waits for up to 1 s until that is received.
