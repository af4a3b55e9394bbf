# caches-2: With fsspec 2026.9, an append through `filecache::` undoes its transaction's earlier write

Status: open

A tester, a model, found it (PY13). A transaction replaced `old` by `new` with `pipe`, appended `+`, and committed `old+` without an error.
An append after `rm`, `mv` or a truncation also restored the old content. With the package of ab063ef, the append extends what `pipe` wrote.
That of the parent of 9452fd0 has the bug. With fsspec 2022.11 the append raises.

**Cause,** suspected. The cache downloads the file for the append, and a read in a transaction returns the content from before it.
`find_appended_version` compares the copy with that same content.

**Test.** `cached_append_undoes_earlier_write.sh` showed it in 2 of 2 runs with fsspec 2026.9, and its control passes. The tester attempted no fix.
