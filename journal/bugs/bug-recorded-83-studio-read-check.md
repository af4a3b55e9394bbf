# recorded-83: The studio benchmark accepts a read that lacks a commit

Status: fixed

A model that read the project's history found it. Since 3cfc17a, `bench studio` compared a read only with the commits that had returned. A version that had lost an
earlier commit, whose response was still in flight, passed. After a mismatch it read again, and judged only the second read.

That commit kept the wait for other commits out of the latency of reads, so reverting it would distort the measurement. Each read is now made once. If a commit
that may precede its version is in flight, the read keeps a CRC-32 of its bytes, and the comparison runs after its latency has been recorded.

`TestReadMustIncludeAnEarlierCommitThatHasNotReturned` counted no mismatch with the former reader pool. The cost is one checksum pass for those reads, and was not measured.

A first version cached the expected content with `sync.OnceValues`. Its mutex stopped the virtual clock of the hard disk tests, which hung.
