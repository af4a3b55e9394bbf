# calls-17: In an fsspec transaction, a restore, write, removal and write raise a false conflict

Status: fixed

A reviewer, a model, suspected it, and the clients' developer, a model, reproduced it with a deleted file that the restore omits. The commit raised `ConflictError`, and lost nothing.

**Cause.** The preconditions left to try were keyed by path, so the second write discarded those of the first.

**Fix.** They belong to the open file.

**Test.** `test_second_write_of_a_file_that_a_restore_omits` was seen to fail without the fix.

**Cost.** None.

A new tester, a model, ran 226 random transactions of a restore, writes, removals and moves with each of two releases of fsspec, and saw no false conflict or wrong
content; 62 raised `UnknownEntryError`.
