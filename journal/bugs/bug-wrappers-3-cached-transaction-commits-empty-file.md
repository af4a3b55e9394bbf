# wrappers-3: with a recent fsspec, a transaction of `simplecache::` or `filecache::` commits an open file without its buffered bytes

Status: fixed

Found by a tester, a model, that ran the same programs with this package and with that of v0.2.0. It breaks PY2.
v0.2.0 has it too. It shows with fsspec 2025.3 and 2026.9, not with 2022.11.

**Cause**, from reading. The cache uploads its local file without flushing it.

**Fix.** The end of the transaction closes the files that are still open, which uploads them.

**Test.** `test_transaction_of_a_cache_commits_only_complete_files` was seen to fail without the fix, with fsspec 2026.9. The script passes.

After this fix, a new tester, a model, saw open binary and text files commit whole; with fsspec 2022.11, a cache's open binary file is still
omitted.
