# scripts-7: fsspec's `copy` and `mv` ignore `if_version`, and `copy` ignores `version`

Status: fixed

Found by a tester, a model, on b44e182. Promises: PY8. Also on fd9302c. The cause comes from reading.

- Trigger: a script passes the options that `open`, `cat` and `pipe` apply. docs/python.md lists them for no fsspec method.
- Harm: another writer's newer version is overwritten. By hand, `copy(..., version=V)` copied the current version instead of V.
- Cause: `cp_file` and `mv` (python/cowstore/filesystem.py) drop these options, and always pass `force=True`.

A script showed it in 3 of 3 runs, and its control passes.

**Fix.** Both apply `if_version` and `force`, and `copy` applies `version`.

**Test.** `test_copy_and_move_apply_version_options` was seen to fail without the fix. The script passes.

**Cost.** None.

A new tester, a model, copied an old version to another path and onto its own, and got a conflict from `mv` with an outdated `if_version`.
