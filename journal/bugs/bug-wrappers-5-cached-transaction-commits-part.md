# wrappers-5: with a recent fsspec, a transaction of `simplecache::` commits a partial file if it catches the exception that left the file's block

Status: fixed

Found by a tester, a model, that ran the same programs with this package and with that of v0.2.0. It breaks PY3.
v0.2.0 has it too. It shows with fsspec 2025.3 and 2026.9, not with 2022.11.

**Cause**, from reading. The upload is deferred until the end of the transaction, when the exception is no longer visible. For the same
reason, another thread's write joins the transaction without an error, and is lost if that aborts.

**Fix.** That of wrappers-2: the upload at `close()` sees the exception and the thread.

**Test.** `test_transaction_of_a_cache_commits_only_complete_files` was seen to fail without the fix, with fsspec 2026.9. The script passes.

After this fix, a new tester, a model, saw the file stay unchanged, and another thread's write raise `ValueError`.
