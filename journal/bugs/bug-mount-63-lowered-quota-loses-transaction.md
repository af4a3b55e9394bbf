# mount-63: A quota that changes elsewhere loses an unsynced SQLite transaction

Status: open

A developer, a model, saw this remainder of quotas-1. It breaks M10.

**Cause.** A write is checked against what the quota left when the mount last asked. With `synchronous=NORMAL`, the log is committed at an unlock, whose error SQLite ignores.
The data goes to a local copy. No fix was attempted: time ran out.

**Test.** `test/bugs/testdata/remaining/mount-63_lowered_quota_loses_transaction.sh`
