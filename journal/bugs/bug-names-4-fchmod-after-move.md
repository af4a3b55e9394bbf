# names-4: A remote move of the working directory fails `fchmod` of an unrelated file

Status: fixed

Found by the names tester, a model.

The fix of [recorded-3](bug-recorded-3-change-through-outdated-parent.md) answers `ESTALE` once for what a thread has looked up below a former ancestor, and the kernel does not repeat `fchmod`. A thread that has the inode open is now exempt, as it was for directories.

Test: `TestMoveOfAnOpenDirectoryFailsNoCallOnADescriptor`. It fails without the fix and passes with it. The bug's script passes.

Cost: `chmod ../NAME` of a file that the same process has open is not guarded against recorded-3's race.
