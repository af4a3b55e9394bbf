# scripts-6: fsspec's `rm` of a pattern with `**` removes files below `maxdepth`

Status: fixed

Found by a tester, a model, on b44e182. Promises: PY15. Also on fd9302c. The cause comes from reading.

- Trigger: `rm("/show/**/*.exr", maxdepth=2)`. It removes a file at depth 3.
- Cause: `rm` (python/cowstore/filesystem.py) calls `expand_path` without `maxdepth`, as does `pair_paths` for `mv`.
  The memory file system of fsspec 2026.9 keeps the deeper files. In 2022.11, `expand_path` itself does not limit a pattern.

A script showed it in 3 of 3 runs, and its control passes.

**Fix.** `rm` and `mv` limit the matches themselves, with every release of fsspec.

**Test.** `test_maxdepth_limits_a_recursive_pattern` was seen to fail without the fix. The script passes.

**Cost.** None.

A new tester, a model, removed `**` with `maxdepth=1` and `recursive=True`, which raised `NotEmptyError` and kept the deeper files, as on fd9302c.
