# wrappers-4: with fsspec 2026.9, an append through `simplecache::` commits what an aborted transaction wrote to that file

Status: fixed

Found by a tester, a model, that ran the same programs with this package and with that of v0.2.0. It breaks PY3.
v0.2.0 has it too.

**Cause**, from reading. An aborted transaction leaves its files in the cache, and an append starts from the cached copy.

**Fix.** A transaction of the cache that does not commit removes its files from the cache.

**Test.** `test_aborted_transaction_leaves_nothing_in_the_cache` was seen to fail without the fix, with fsspec 2026.9. The script passes.

After this fix, a new tester, a model, saw no aborted bytes through a cache alone, but did below a `DirFileSystem` (wrappers-10).
