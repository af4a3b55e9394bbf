# recorded-22: Before `upgrade finalize`, locks and `O_EXCL` exclude no other mount

Status: open

Recorded in docs/locks.md by a developer, a model.

Exclusive locks are log entries, which a v0.1.0 replica cannot apply, and any replica may go back to v0.1.0 before finalizing. Locks in a leader's memory would be lost when such a replica
leads. The order of `history` is also that of `restore` in the log, so changing it at level 1 would make replicas diverge. We attempted no fix.
