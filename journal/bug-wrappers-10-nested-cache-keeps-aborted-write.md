# wrappers-10: with a recent fsspec, a `DirFileSystem` over `simplecache::` reads, and can append to, what its aborted transaction wrote

Status: open

Found by a tester, a model, that ran the same programs with this package and with that of v0.2.0. It breaks PY13.
With fsspec 2026.9, a later append commits the aborted bytes. v0.2.0 commits them despite the abort. It does not show with 2022.11.

**Cause**, from reading. Only a cache's own transaction records the files that an abort must discard.

**Test.** `test/bugs/testdata/wrappers/nested_cache_keeps_aborted_write.sh` showed it, and its control passed.
