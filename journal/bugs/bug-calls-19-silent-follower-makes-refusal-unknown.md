# calls-19: A silent follower turns a definite refusal into an unknown outcome

Status: fixed

The lead, a model, found it in CI: `user add` of an existing user exited 6 in `TestRevocationReachesOpenConnectionsAndIsPermanent`.

**Cause.** A client's first mutation went to the first configured address. If that follower was silent for 250 ms, the try was canceled, and might have been executed
for all that the client knew. The leader's refusal was then reported as unknown. That run has no trace, so the cause comes from reading, and from a test with a paused follower.

**Fix.** A mutation is sent to an address only after it has answered a request for the leader. A read finds one first, unless the outcome is already ambiguous.

**Test.** `TestSilentFollowerDoesNotMakeARefusalUnknown` was seen to fail without the fix.

**Cost.** One read before an administrative command, and before a client's first commits after a failed try.

A new tester, a model, added an existing user ten times while a follower was paused, and each call exited 4.

Mutations that start together before the leader is confirmed each send that read. `TestRetriesStayWithinTheBudgetWhileTheCatalogRefuses` counted those
reads as retries, and failed in 42 of 200 runs under the race detector. Its client now starts with a confirmed leader, as after opening a lease; its limit is unchanged.

`TestReadsThatConfirmTheLeaderAreBounded` now bounds them: at most one for each mutation that starts before the confirmation, also while the leader
refuses, and none afterwards. It was seen to fail, with 117 reads for 50 commits, when a refusal did not confirm the leader.
