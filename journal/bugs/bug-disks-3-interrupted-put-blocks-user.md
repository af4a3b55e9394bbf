# disks-3: after an interrupted and repeated `put`, a user could not save 2 bytes

Status: fixed

The disks tester, a model, found this regression from the fix of access-2. No release has it.

**Cause.** Aborted bytes count until a sweep, so an upload that fails at the limit leaves the user there.

**Fix.** Against a transaction of at most 1 MiB on a store, only half of the aborted bytes count. Larger ones still wait for the
sweep.

**Test.** `TestAbortedUploadsCountUntilTheyAreSwept` has a small save. The script passes.

**Cost.** Small aborted transactions can take two thirds of the free space instead of half.

On f321e47, which lacks the fix, the test failed: the small save exited with code 5.
