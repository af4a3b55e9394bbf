# rollouts-3: `gc limit` exits 5 although it took effect

Status: fixed

Found by a tester, a model, who read the administrative calls for their behaviour at a change of leader.
It breaks CL2. With one of three replicas stopped, the follower was paused once it had stored the change. `gc limit` exited 5, and
`gc status` later showed the new limit. If the follower resumed at once, the command exited 0.

**Cause**, from reading. `handleConfigure` in `internal/catalog/gc/service.go` reads the status after its proposal, and returns that read's
`NotLeader` or `NoQuorum`. `CallMutation` takes those for proof that nothing was appended. `gc pause` and `gc resume` use the same handler.

v0.2.0 exited 6 in all four attempts of one run, which may have missed the race. The tester attempted no fix.

**Fix.** After the proposal, the handler reads its own replica, which needs no majority. If that fails, the outcome is reported as unknown.

**Test.** `TestConfigurationSucceedsIfTheTermEndsAfterItsCommit` fails without the fix, and the tester's script passed with it.

A new tester, a model, ran 419 `gc pause` and `gc resume` commands across 26 kills of the leader; each exited 0, and no later read contradicted one.
