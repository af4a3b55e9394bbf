# rollouts-5: `lease ls` and `lock ls` are incomplete after an election

Status: fixed

Found by a tester, a model, who read the administrative calls for their behaviour at a change of leader.
It breaks A13 and L12. Directly after the leader was killed, `lease ls` showed 1 MiB of a client's 4 MiB of uncommitted bytes, exited 0
and printed no warning. It was right 3 s later.

**Cause**, from reading. `sumUncommittedBytes` in `internal/cli/lease.go` silently skips each server that has sent the new leader no
heartbeat yet. `ListLocks` in `internal/catalog/locks/listing.go` answers while the term still has unreported holders.

v0.2.0 has it too: it showed no bytes, and none of four shared locks. The tester attempted no fix.

**Fix.** A new leader's `ListLocks` waits up to 3 s for unreported holders (`TestListingAwaitsReports`), and its `ListServers` for the first
heartbeats. `lease ls` warns of each server that has partitions and still no heartbeat. `TestLeaseListWarnsOfAServerWithoutHeartbeats` was
seen to fail on v0.2.0, which lacks that warning, and the tester's script passed. Cost: those waits.

A new tester, a model, paused a mount and killed the leader, and `lock ls` listed the other mount's lock after a wait of 1.6 s.

A new tester, a model, stopped a block server, and `lease ls` warned of it before and just after an election.
