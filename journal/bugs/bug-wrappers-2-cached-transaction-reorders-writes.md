# wrappers-2: with a recent fsspec, a transaction of `simplecache::` or `filecache::` applies its writes after its moves and removals

Status: fixed

Found by a tester, a model, that ran the same programs with this package and with that of v0.2.0. It breaks PY13.
v0.2.0 has it too. It shows with fsspec 2025.3 and 2026.9, not with 2022.11.

**Cause**, from reading. The cache uploads its files at the end of the transaction. A removed file returns, and with `simplecache::` a move
takes the old content.

**Fix.** Each file is uploaded into the transaction when it is closed.

**Test.** `test_second_start_keeps_the_transaction_and_its_order` was seen to fail without the fix, with fsspec 2026.9. The script passes.

After this fix, a new tester, a model, saw moves and removals follow the writes, in a comparison of 42 programs with and without wrappers
that found wrappers-9.
