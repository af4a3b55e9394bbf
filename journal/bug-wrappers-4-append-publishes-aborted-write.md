# wrappers-4: with fsspec 2026.9, an append through `simplecache::` commits what an aborted transaction wrote to that file

Status: open

Found by a tester, a model, that ran the same programs with this package and with that of v0.2.0. It breaks PY3.
v0.2.0 has it too.

**Cause**, from reading. An aborted transaction leaves its files in the cache, and an append starts from the cached copy.

**Test.** `test/bugs/testdata/wrappers/append_publishes_aborted_write.sh` showed it, and its control passed.
