# promises-7: `verify` omits a restorable file

Status: open

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks G19 and, by reading, A18. With every block server stopped, `verify` checked 0 versions and exited 0. In another run,
20 pairs of a restore and a rename brought such a file back.

**Cause.** This is the cost of the fix of access-3: the walk stops at depth 4,096, and does not report that.

v0.2.0 passes the script. The tester attempted no fix.

**Test.** `test/bugs/testdata/promises/verify_omits_deep_deleted_file.sh`
