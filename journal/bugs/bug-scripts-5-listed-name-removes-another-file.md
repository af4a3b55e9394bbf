# scripts-5: fsspec's `rm` and `mv` of the existing `take[1].exr` act on `take1.exr`

Status: fixed

Found by a tester, a model, on b44e182. Promises: PY15. Also on fd9302c. The cause comes from reading.

- Trigger: a script passes a name from `ls` to `rm`. `mv` was seen by hand.
- Harm: the other file is removed, the named one stays, and nothing is raised.
- Cause: `rm` and `pair_paths` call `expand_path`, which takes the name as a pattern even if it exists. With fsspec 2026.9, `rm` of
  the memory file system does the same, whereas `LocalFileSystem` removes the named file. docs/python.md does not mention patterns.

A script showed it in 3 of 3 runs, and its control passes.

**Fix.** `expand_path` takes the name of an existing entry literally, also for `cat`, `copy` and `get`.

**Test.** `test_existing_name_is_no_pattern` was seen to fail without the fix. The script passes.

**Cost.** One lookup for each pattern.

A new tester, a model, got correct results from `cat`, `get` and `copy` of names with brackets, and found the regression merges-3.
