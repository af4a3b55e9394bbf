# applications-17: `mv` of a log to which another machine appends fails with `ESTALE`

Status: fixed

Found by the applications tester, a model.

A rename requires the versions of its lookups, and left a lost race to the kernel's single retry. `rename` and `unlink` now look their operands up again until `--timeout`. Only a replaced directory is still left to the kernel, which marks the one that it resolved as deleted.

Test: `TestEachCallResolvesCurrentNames`, "a rename of a file that changes". It fails on fd9302c's binary and passes with the fix. The bug's script passes.

The tester also saw conflicts for appends to a log that two mounts had just created. The loser kept addressing the file by name after its rebase, and now uses its inode
(`TestAppendsToANewFileFollowTheRotationOfTheWinner`).

Cost: None.
