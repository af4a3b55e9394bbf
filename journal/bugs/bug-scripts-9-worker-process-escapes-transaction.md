# scripts-9: a worker process commits its writes outside the fsspec transaction whose file system it was given

Status: fixed

Found by a tester, a model, on b44e182. Promises: PY13. Also on fd9302c. The cause comes from reading.

- Trigger: `pool.apply(filesystem.pipe, ...)` in `with filesystem.transaction`, which then raises. A thread gets `ValueError` instead.
- Cause: a pickled `CowstoreFileSystem` has only its constructor's arguments, and pickling is not refused during a transaction.

A script showed it in 3 of 3 runs, and its control passes.

**Fix.** A copy that was pickled during a transaction reads, and raises `ValueError` for a change.

**Test.** `test_file_system_pickled_in_a_transaction_only_reads` was seen to fail without the fix. The script passes.

**Cost.** Such a copy stays read-only after the transaction.

A new tester, a model, saw that a `copy.deepcopy` made during a transaction reads, and also stays read-only afterwards.
