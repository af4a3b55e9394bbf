# wrappers-2: with a recent fsspec, a transaction of `simplecache::` or `filecache::` applies its writes after its moves and removals

Status: open

Found by a tester, a model, that ran the same programs with this package and with that of v0.2.0. It breaks PY13.
v0.2.0 has it too. It shows with fsspec 2025.3 and 2026.9, not with 2022.11.

**Cause**, from reading. The cache uploads its files at the end of the transaction. A removed file returns, and with `simplecache::` a move
takes the old content.

**Test.** `test/bugs/testdata/wrappers/cached_transaction_reorders_writes.sh` showed it, and its control passed.
