# promises-12: renames are not followed before `upgrade finalize`

Status: open

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks M20, which had no exception for level 1. 4 s after the renames, an `open` in the working directory gave `ESTALE`, `getcwd` gave
the old path, and the writer's `close` gave `EBUSY` and a conflict name.

**Cause.** At level 1 the mount addresses everything by path.

v0.2.0 has it too. The tester attempted no fix.

**Test.** `test/bugs/testdata/promises/renames_are_not_followed_before_finalize.sh`
