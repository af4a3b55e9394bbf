# power-1: Status requests prevent an election after a power loss

Status: fixed

With 10,000 clients, 1,200 block servers and 5 replicas, the catalog elected no leader after a power loss of all servers.
One replica used 3 cores, and 45,000 goroutines waited for its mutex: 40,000 for `ListCatalogReplicas`, and 4,500 for
the `Statistics` call of each heartbeat. Its consensus loop waited in the same FIFO queue. The other replicas need every
member's answer to verify their disks (R14).

The mutex's holder was in `getLastMembership`, which scanned the entries after the applied index. A power loss resets
that index to the state machine's last flush, and a recovery applies nothing, so the range never shrank. The scan runs if
fewer than a majority of the voters are known to be intact in the current round, and no reply has a higher log. We
first suspected a conflicting log. By the code, none is needed: every round begins in that state, with no reply. A
replica whose queue grows before the replies arrive processes them late, and so stays in it. We have no record of why
this replica was the one.

a9742489 ([intact-half](../intact-half.md)) added that scan after v0.3.0. Two later commits added scans elsewhere:
bfa57c75 for each heartbeat while a restarted replica waits for its witnesses, and 4d92c54b in `ListRemovedIDs`.

| Change | Gain by itself | Test that fails without it |
| --- | --- | --- |
| The storage indexes its membership changes | 8.5 ms to 4 ns for 100,000 unapplied entries, in one run on a loaded 32-core VM | `TestFindingAMembershipReadsNoEntry` |
| Queries queue on a second mutex | 1 of 100 concurrent queries waits for the replica's mutex, not 100 | `TestOneQueryAtATimeWaitsForTheEngine` |
| Concurrent list requests share a response that is computed after they began | 100 requests lock it once | `TestConcurrentRequestsShareOneFreshReplicaList` |
| Heartbeats read an atomic flag | They do not lock it | `TestHeartbeatsDoNotLockTheEngine` |

The second mutex alone would leave heartbeats and other queries behind 40,000 list requests, hence the last two rows.
`TestMembershipsEqualThoseOfALogScan` compares the index with a scan across random appends, overwrites, compactions and
snapshots. Cost: a type check for each appended entry.

`ListCommands` and `OpenImage` still read the unapplied entries under the mutex, because they return them. Only
administrators, other replicas and a leaderless replica's own periodic refresh of revocations cause those calls.
