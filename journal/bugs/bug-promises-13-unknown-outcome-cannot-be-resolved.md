# promises-13: an unanswered administrative change cannot be resolved

Status: fixed

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks CL3. `config set` exited 6 with the advice to check for the change, and no `resolve` command. The message is true.

**Cause.** Administrative calls have no transaction.

v0.2.0 has it too. The tester attempted no fix.

**Fix.** The commands that set a value (`config set`, `quota set`, `grant`, `user revoke`, the backup schedule, and the controls of GC, repair, servers and stores)
already left a row in the table of assignments, under a hash that the client cannot compute. At level 3 each call now has a nonce, which is in that row's key.
`resolve REVISION-NONCE` is a log entry that finds the row or adds a cancellation, which refuses every later try. Opening a lease for a real transaction
was rejected: it costs two more entries, and `user_lease_limit` could then lock an administrator out.

The other administrative calls are several steps, or a change of Raft's membership, so no one entry decides them. Their targets have listings, and a late try
reverts no value. The reference names them.

`TestResolvedCallKeepsItsOutcome` and `TestUnansweredAssignmentIsResolved` cover it.
