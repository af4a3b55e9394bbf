# calls-31: `simplecache::` and `filecache::` commit a partial file after an exception

Status: open

A fixer, a model, found it while fixing scripts-23 (PY3). It shows with fsspec 2022.11 and 2026.9, and on v0.2.0.

**Cause.** The cache uploads its local file at every `close()`.

**Fixed for `with` blocks.** If a calling `__exit__` of fsspec has received an exception, `put` raises that and uploads nothing.
`test_exception_in_the_block_of_a_file_commits_nothing` was seen to fail without this.

**What remains.** Any other `close()` still commits: in a `finally` clause, by another library, or by the text wrapper that the cache's own `open` returns.
The package gets no call at the open, so it cannot tell whether the exception is older than the file. Refusing every upload while an exception is
handled would lose each report that an `except` block writes.

**Test.** `test/bugs/testdata/scripts/cached_close_in_finally_commits_part.sh` shows it, and its control passes.
