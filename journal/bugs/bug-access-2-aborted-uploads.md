# access-2: A user's failed uploads fill the cluster

Status: fixed

The access tester, a model, repeated an oversized `put -` eight times. Each attempt took half of the remaining space.

**Cause.** A block server stopped counting a transaction's bytes when it closed, although an aborted one's stay until a sweep.

**Fix.** The catalog names the aborted transactions, and their bytes count until the store has swept them. Those of an ended lease
follow from its row. Those that a live client abandons do not, so the leader remembers them in memory, which avoids a new row
format. A change of leader forgets the ones that no block server has asked about, at most the last 10 s, or all if that server
restarts too.

**Test.** `TestAbortedUploadsCountUntilTheyAreSwept` failed without the fix. `TestAbortedTransactionsAreToldFromCommittedOnes`
covers the catalog. The script passes.

**Cost.** A user who aborts at the limit can save only small files until the next sweep (disks-3).
