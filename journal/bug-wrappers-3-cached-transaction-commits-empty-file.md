# wrappers-3: with a recent fsspec, a transaction of `simplecache::` or `filecache::` commits an open file without its buffered bytes

Status: open

Found by a tester, a model, that ran the same programs with this package and with that of v0.2.0. It breaks PY2.
v0.2.0 has it too. It shows with fsspec 2025.3 and 2026.9, not with 2022.11.

**Cause**, from reading. The cache uploads its local file without flushing it.

**Test.** `test/bugs/testdata/wrappers/cached_transaction_commits_empty_file.sh` showed it, and its control passed.
