# rollouts-4: a resent administrative change is applied twice

Status: fixed

Found by a tester, a model, who read the administrative calls for their behaviour at a change of leader.
It breaks C5 and A2. A proxy closed the connection instead of delivering the response to `grant alice write /show`. Meanwhile `user ls`
showed the grant, and `grant alice none /show` exited 0. The first command then exited 0, and alice could write. No order of the three
commands explains that. If the response was only delayed, the grant stayed removed.

**Cause**, from reading. `CallMutation` resends "a request that the catalog deduplicates", but `SetGrant` has no request ID. Nor have
`RevokeUser`, which would revoke a user who was added again, `SetQuota`, `SetSettings`, `SetServerState` and `ConfigureGC`; those were not run.

v0.2.0 has it too. The tester attempted no fix.

**Partial fix.** The command reads the catalog's revision first, and sends it with every try. Each replica keeps in memory the revision at
which it last applied each such log entry. A leader that has applied an equal entry after the command's revision answers without logging
another. That is right even if another administrator sent the equal one. It covers the six methods above and `SetBackupSchedule`.
`TestResentAccessChangesDoNotRevertLaterOnes` and `TestResentSettingsDoNotRevertLaterOnes` were seen to fail without it. The tester's script
passed, also with a restart of the catalog before the second try. Cost: one more round trip for those commands. No stored format changes.

A request ID in the log would be exact, but needs a feature level. Not resending would fail commands at each change of leader.

**What remains.** A leader of v0.2.0 or earlier applies every try, which the script now shows with v0.1.0, and those releases' commands send no
revision. From reading: so does a leader that got the first try's effect from a snapshot, or restarted without replaying its entry. The check is
also not atomic with the proposal, so a first try that commits between them is not detected.

**Test.** `test/bugs/testdata/rollouts/earlier_leader_applies_resent_grant.sh`

A new tester, a model, made 4,739 alternating changes across 78 kills of the leader, also beside replicas of both earlier releases; each exited 0, and no later read contradicted one.

Its script needed a running cluster of v0.1.0, and is in commit 0c21937.

**Fix at feature level 3.** The entry carries the start revision, and the state keeps the last 4,096 such commands, so the log skips a duplicate whichever replica leads, and
atomically. A try that 4,096 other changes have overtaken reports an unknown outcome. Level 2 keeps the partial fix. A request ID was not needed: an equal command of another
administrator has the same effect. `TestResentCommandHasNoEffectAfterALossOfMemory` is the regression test. It also covers a mistake of the first draft, in which a skipped duplicate
counted as applied, and so made the leader skip a later, new request.
