# wrappers-10: with a recent fsspec, a `DirFileSystem` over `simplecache::` reads, and can append to, what its aborted transaction wrote

Status: fixed

Found by a tester, a model, that ran the same programs with this package and with that of v0.2.0. It breaks PY13.
With fsspec 2026.9, a later append commits the aborted bytes. v0.2.0 commits them despite the abort. It does not show with 2022.11.

**Cause**, from reading. Only a cache's own transaction records the files that an abort must discard.

**Fix.** The package wraps the constructor of fsspec's `LocalTempFile`, which adds the file to the transaction of the opening thread, through any
nesting of wrappers. A file of an inner cache that is still open now also commits or aborts with the transaction.

**Test.** `test_aborted_transaction_discards_the_files_of_an_inner_cache` failed without the fix.
The script passed with fsspec 2022.11, 2025.3 and 2026.9.

Another tester, a model, ran 29 programs through a `DirFileSystem` over `simplecache::` with three fsspec releases, none of which aborts explicitly, and saw no regression that is specific to the nesting.
