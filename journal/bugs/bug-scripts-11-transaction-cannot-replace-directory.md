# scripts-11: an fsspec transaction cannot write a file where it has removed or moved a directory

Status: fixed

Found by a tester, a model, on b44e182. Promises: PY13. Also on fd9302c. The cause comes from reading.

- Trigger: `rm(path, recursive=True)` and `pipe(path, ...)` in one transaction. The write raises `IsDirectoryError`.
- Cause: `_open_changed_path` (python/cowstore/_fsspec_transaction.py) calls `replace`, which opens the committed entry as its base.
- The same differential test found a spurious `ConflictError` for a write after a copy of a file onto itself.

A script showed it in 3 of 3 runs, and its control passes.

**Fix.** Such a file starts without a base. The fix of calls-16 also covers a copy onto itself.

**Test.** `test_transaction_replaces_a_directory_by_a_file` was seen to fail without the fix. The script passes.

**Cost.** None.

A new tester, a model, replaced a removed directory by a file in one transaction, and read the right content.
