# mount-1 (= upgrade-4): Writes to a file that was renamed over another are discarded

Status: fixed

Found by the mount tester, a model.

The upgrade tester, also a model, found it too. At feature level 1, `write`, `fsync` and `close` succeeded after `mv temporary file`, and stored nothing.

At that level the renamed file takes the target's identity. `propagateUnlink` marked every inode with that identity as unlinked, the renamed one included.
It now marks only inodes whose version is not newer than the removed one's. Collecting the inodes before the rename was the other option; it would miss one that an `open` adds meanwhile.

The mount had no test at level 1. `test/mount` now also runs its tests, in other processes, on clusters which v0.1.0 created.

Test: `TestWritesToAFileThatReplacedAnotherAreCommitted`, at level 1. It fails on fd9302c's binary and passes with the fix. The bug's script passes.

Cost: `test/mount` uses about twice the CPU time.
