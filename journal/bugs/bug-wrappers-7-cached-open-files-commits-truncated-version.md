# wrappers-7: a `with` block of `open_files` through `simplecache::` or `filecache::` commits a truncated version before the complete one

Status: fixed

Found by a tester, a model, that ran the same programs with this package and with that of v0.2.0. It breaks PY2.
v0.2.0 has it too. It shows with fsspec 2022.11, 2025.3 and 2026.9.

**Cause**, from reading. fsspec's `commit_many` uploads the local files before it flushes them, and again when it closes them.

**Fix.** `put` flushes those files first. fsspec still commits two versions, which are equal.

**Test.** `test_open_files_of_a_cache_commits_no_truncated_version` was seen to fail without the fix. The script passes.

After this fix, a new tester, a model, saw only complete versions with fsspec 2022.11 and 2026.9; each file is still committed twice.
