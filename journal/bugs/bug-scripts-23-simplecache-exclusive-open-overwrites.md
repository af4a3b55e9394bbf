# scripts-23: `simplecache::` overwrites an existing file in mode `x`

Status: fixed

The tester of scripts, a model, found it. It shows with fsspec 2022.11 and 2026.9 (PY1).

**Cause.** The cache writes a local file and uploads it by a plain `put`, so cowstore never learns the mode.

**Fix.** `put` finds the cache's file among its callers. If that has mode `x`, the upload requires an absent path. After a refusal the local copy is removed,
so that the cache does not serve it. `filecache::` had the same bug.

**Test.** `test_exclusive_mode_of_a_cache_replaces_no_file` was seen to fail without the fix. It and the script pass with both releases of fsspec.

**Cost.** `FileExistsError` comes from `close()`, not from `open`. The fix depends on the names of three methods of fsspec.

After this fix, a new tester, a model, saw mode `x` create absent files through both caches with fsspec 2022.11 and 2026.9, also in a
transaction that had removed the path, and found wrappers-7.
