# promises-7: `verify` omits a restorable file

Status: fixed

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks G19 and, by reading, A18. With every block server stopped, `verify` checked 0 versions and exited 0. In another run,
20 pairs of a restore and a rename brought such a file back.

**Cause.** This is the cost of the fix of access-3: the walk stops at depth 4,096, and does not report that.

**Fix.** Below that depth the walk lists every file of a deleted directory at that directory's path, without recursion, so page tokens
stay bounded. Failing the walk instead would let any user break `verify` again (access-3).
`TestWalkListsEachDeeplyNestedDeletedFileOnce` was seen to fail without the fix, and the scripts of both bugs pass. Cost: such a file is
reported by its version and an ancestor's path, and each of its pages scans that deleted directory again.

A new tester, a model, nested 3,110 deleted versions up to 5,500 levels deep, some around depth 4,096, and `verify` counted exactly 3,110, also with `--data`.
