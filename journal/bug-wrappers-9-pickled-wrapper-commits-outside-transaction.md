# wrappers-9: a copy of an fsspec wrapper that is pickled during its transaction, or a cache's method that was bound before it, commits outside that transaction

Status: open

Found by a tester, a model, that ran the same programs with this package and with that of v0.2.0. It breaks PY13.
v0.2.0 has it too. The script shows it with fsspec 2022.11, 2025.3 and 2026.9.

**Cause**, from reading. The transaction gives the wrapper a private file system, but the wrapper's pickled arguments and bound methods
refer to the shared one.

**Test.** `test/bugs/testdata/wrappers/pickled_wrapper_commits_outside_transaction.sh` showed it, and its control passed.
