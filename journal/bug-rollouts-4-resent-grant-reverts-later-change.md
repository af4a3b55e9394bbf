# rollouts-4: a resent administrative change is applied twice

Status: open

Found by a tester, a model, who read the administrative calls for their behaviour at a change of leader.
It breaks C5 and A2. A proxy closed the connection instead of delivering the response to `grant alice write /show`. Meanwhile `user ls`
showed the grant, and `grant alice none /show` exited 0. The first command then exited 0, and alice could write. No order of the three
commands explains that. If the response was only delayed, the grant stayed removed.

**Cause**, from reading. `CallMutation` resends "a request that the catalog deduplicates", but `SetGrant` has no request ID. Nor have
`RevokeUser`, which would revoke a user who was added again, `SetQuota`, `SetSettings`, `SetServerState` and `ConfigureGC`; those were not run.

v0.2.0 has it too. The tester attempted no fix.

**Test.** `test/bugs/testdata/rollouts/resent_grant_reverts_later_change.sh`
