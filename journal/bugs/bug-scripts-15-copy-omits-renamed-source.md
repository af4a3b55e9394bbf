# scripts-15: fsspec's recursive `copy` returns normally with a partial tree if its source is renamed meanwhile

Status: fixed

Found by a tester, a model, on b44e182. Promises: PY14. Also on fd9302c. The cause comes from reading.

- Trigger: another client renames the source directory after the copy has begun. In two runs, 0 of 100 files were copied.
- Cause: with `recursive`, fsspec's `copy` defaults to `on_error="ignore"`, which drops each `NotFoundError` of `cp_file`.
  `copy` (python/cowstore/filesystem.py) keeps that default.

A script showed it in 3 of 3 runs, and its control passes.

**Fix.** `on_error` defaults to `"raise"`.

**Test.** `test_recursive_copy_reports_a_vanished_source` was seen to fail without the fix. The script passes.

**Cost.** A program that copies a changing tree must pass `on_error="ignore"`.

A new tester, a model, saw a copy raise `NotFoundError` when its source was renamed, with fsspec 2022.11 and 2026.9; dangling links and `on_error="ignore"` still
work.
