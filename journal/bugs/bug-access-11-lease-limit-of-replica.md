# access-11: `user_lease_limit` binds the catalog's own lease, and stops all merges

Status: fixed

The access tester, a model, killed the leader at a limit of 1.

**Cause.** The killed process's lease counted against its successor.

**Fix.** A replica that reaches the limit ends its earlier leases, since it uses one at a time. Exempting it would have changed
the effect of a log entry.

**Test.** `TestLeaseLimitDoesNotStopARestartedReplica` failed without the fix. The script passes.

**Cost.** None.
