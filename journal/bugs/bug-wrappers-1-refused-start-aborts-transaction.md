# wrappers-1: a second `start_transaction` of an fsspec wrapper raises and aborts the first transaction, whose `end_transaction` then succeeds

Status: fixed

Found by a tester, a model, that ran the same programs with this package and with that of v0.2.0. It breaks PY13.
For `DirFileSystem` and `filecache::` it is a regression of the fix of scripts-3: v0.2.0 commits the write.

**Cause**, from reading. fsspec replaces the wrapper's transaction before the refusal, and the finalizer of the first one aborts it. Later
writes commit at once.

**Fix.** The wrapper keeps its open transaction in a separate attribute. The same tester found that an abort also discarded the writes of other users of the shared
wrapped instance, so the transaction now runs on a private copy of it.

**Test.** `test_second_start_keeps_the_transaction_and_its_order` and `test_transaction_excludes_other_users_of_the_wrapped_file_system` were seen to fail without the fix. The script passes.

After this fix, a new tester, a model, saw the first transaction commit after a refused start, with five releases of fsspec.
