# calls-31: `simplecache::` and `filecache::` commit a partial file after an exception

Status: fixed

A fixer, a model, found it while fixing scripts-23 (PY3). It shows with fsspec 2022.11 and 2026.9, and on v0.2.0.

**Cause.** The cache uploads its local file at every `close()`.

**Fixed for `with` blocks.** If a calling `__exit__` of fsspec has received an exception, `put` raises that and uploads nothing.
`test_exception_in_the_block_of_a_file_commits_nothing` was seen to fail without this.

**What that left.** Any other `close()` still committed: in a `finally` clause, by another library, or by the text wrapper that the cache's own `open` returns.
The package got no call at the open, so it could not tell whether the exception is older than the file. Refusing every upload while an exception is
handled would lose each report that an `except` block writes.

**Fix.** The package wraps the constructor of fsspec's `LocalTempFile` and records the exception that is being handled. While a newer one is handled,
`close()` discards the local file and raises that exception again, as it does without a cache.

**Test.** `test_close_aborts_only_after_an_exception_newer_than_the_file` failed without the fix.
The script passed with fsspec 2022.11, 2025.3 and 2026.9.

Another tester, a model, saw that a `close()` in `finally` commits nothing, also after `sys.exit(0)` and in a closed generator, as without a cache, and that files opened in an `except` block commit; with `autocommit=False`, a `commit()` there now raises, although `close()` has stored the file.
