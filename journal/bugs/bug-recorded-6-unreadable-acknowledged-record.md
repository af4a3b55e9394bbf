# recorded-6: Recovery discards an acknowledged record that it cannot read

Status: fixed

Collected from the journal by a model.
It was recorded with [the quarantine](../suspect-records.md#quarantine).

**Cause.** A quarantined extent was freed after three cycles, although a record without a readable header may belong to a
transaction that is still open. A rebuild took any run of zeros for a hole.

**Fix.** An extent with unidentified bytes is kept until every lease from before the start has ended, for which a sweep plan names
the last lease. (In the plan's confirmed hash, that field stopped sweeps during a rolling upgrade; it is excluded.) A rebuild asks
the file system whether zeros are a hole. One case remains: a record that reads as zeros in recovery and in three cycles, whose
transaction stays open that long, and which no peer has, is freed. It cannot be told from the zeros that precede each append, and
keeping those would hold a segment for each crash for as long as any client runs.

**Test.** `TestRecordWithoutHeaderIsKeptUntilEarlierLeasesEnd` failed without the fix. No test covers the query for holes. There
is no script for the fixed part.

**Cost.** A torn write can keep its segment from being compacted until the clients of that time have exited.

**Second fix**, by the block store's developer, a model. Since the fix of seeds-1, a quarantine waits only for the transactions from before the start, and not for their
leases. So zeros are now kept like any other unidentified bytes. `TestZeroedRecordIsKeptUntilEarlierTransactionsClose` failed without the fix, and the script
passes. After a crash, a segment with unused zeros is not compacted until those transactions have closed.

Clients of v0.2.0 and earlier report no transaction IDs, so zeros wait for the end of their leases. That causes
[segments-2](bug-segments-2-zeros-wait-for-an-earlier-client.md), the milder bug. `TestLeaseOfAnEarlierReleaseKeepsTornWritesAndZeros` covers them.
In its last form, that test failed with zeros no longer counted as unidentified bytes. The script passed again after segments-2's change was undone.
