# scripts-11: an fsspec transaction cannot write a file where it has removed or moved a directory

Status: open

Found by a tester, a model, on b44e182. Promises: PY13. Also on fd9302c. The cause comes from reading.

- Trigger: `rm(path, recursive=True)` and `pipe(path, ...)` in one transaction. The write raises `IsDirectoryError`.
- Cause: `_open_changed_path` (python/cowstore/_fsspec_transaction.py) calls `replace`, which opens the committed entry as its base.
- The same differential test found a spurious `ConflictError` for a write after a copy of a file onto itself.

`test/bugs/testdata/scripts/transaction_cannot_replace_directory.sh` showed it in 3 of 3 runs, and its control passes.
No fix was attempted.
