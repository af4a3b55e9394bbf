# scripts-9: a worker process commits its writes outside the fsspec transaction whose file system it was given

Status: open

Found by a tester, a model, on b44e182. Promises: PY13. Also on fd9302c. The cause comes from reading.

- Trigger: `pool.apply(filesystem.pipe, ...)` in `with filesystem.transaction`, which then raises. A thread gets `ValueError` instead.
- Cause: a pickled `CowstoreFileSystem` has only its constructor's arguments, and pickling is not refused during a transaction.

`test/bugs/testdata/scripts/worker_process_escapes_transaction.sh` showed it in 3 of 3 runs, and its control passes.
No fix was attempted.
