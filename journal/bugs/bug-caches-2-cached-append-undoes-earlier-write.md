# caches-2: With fsspec 2026.9, an append through `filecache::` undoes its transaction's earlier write

Status: fixed

A tester, a model, found it (PY13). A transaction replaced `old` by `new` with `pipe`, appended `+`, and committed `old+` without an error.
An append after `rm`, `mv` or a truncation also restored the old content. With the package of ab063ef, the append extends what `pipe` wrote.
That of the parent of 9452fd0 has the bug. With fsspec 2022.11 the append raises.

**Cause.** The cache downloads the file for the append, and a read in a transaction returns the content from before it.
`find_appended_version` compares the copy with that same content.

**Test.** `cached_append_undoes_earlier_write.sh` showed it in 2 of 2 runs with fsspec 2026.9, and its control passes.

**Fix,** by the same tester. If the transaction has changed the path, a download for an append raises `ValueError`, as an append without a cache does, and an
append to an older copy raises `FileExistsError`. `test_cached_append_after_a_staged_write_raises` failed without the fix. Cost: such a program must commit before it appends.

**What remains.** A copy that the transaction has written is still exempt (calls-33). An append to it after `mv` recreates the file with the cached content, as on ab063ef.
That is caches-3. A `pipe` between two appends was kept when the lead, a model, tried it.
