# caches-3: With fsspec 2026.9, an append through `filecache::` ignores its transaction's `mv`

Status: open

A tester, a model, found this remainder of caches-2 (PY13). A transaction appended to a file, moved it, and appended to the old name. That name then had the moved content too.

**Cause.** A cached copy that the transaction has written is exempt from the check of caches-2. No fix was attempted: time ran out.

**Test.** `test/bugs/testdata/caches/cached_append_ignores_move.sh` shows it with fsspec 2026.9, and its control passes. With 2022.11 the append raises.
