# wrappers-1: a second `start_transaction` of an fsspec wrapper raises and aborts the first transaction, whose `end_transaction` then succeeds

Status: open

Found by a tester, a model, that ran the same programs with this package and with that of v0.2.0. It breaks PY13.
For `DirFileSystem` and `filecache::` it is a regression of the fix of scripts-3: v0.2.0 commits the write.

**Cause**, from reading. fsspec replaces the wrapper's transaction before the refusal, and the finalizer of the first one aborts it. Later
writes commit at once.

**Test.** `test/bugs/testdata/wrappers/refused_start_aborts_transaction.sh` showed it, and its control passed.
