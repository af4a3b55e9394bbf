# gc-3: Four open transactions end their client's lease

Status: fixed

The tester of garbage collection, a model, found it. Each created file takes a transaction ID, and interleaved IDs split
the closed set into too many ranges.

A transaction reserves its IDs in runs of doubling length, and abandons the unused ones.

`TestInterleavedFullTransactionsCommit` failed without the fix. The script passes. Cost: a lease rolls over up to twice
as often.
