# library-8 (= gc-9): `MergeAppends` refuses a small append that was partly rewritten

Status: fixed

The library tester, a model, found it, as did others. A rewritten file has blocks of several IDs, so it was rebased on
the client, which cannot move an append.

The commit copies such an append back under the main ID, and sends it to the combiner.

`TestRewrittenAppendFollowsAConcurrentOne` failed without the fix. The script passes. Cost: at most 1 MiB is uploaded
again.
