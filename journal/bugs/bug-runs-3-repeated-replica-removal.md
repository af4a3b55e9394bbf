# runs-3: `catalog remove` exits 6 after a removal that has succeeded

Status: fixed

A full test run showed it to the lead, a model: leadership moved during the removal in `TestClientsAndBlockServersOutliveEveryCatalogReplica`.
The cause of that move is recorded-59. Killing the leader at its first change of the membership repeated the bug in 5 of 5 runs on five real replicas.

**Cause.** The next leader completes the removal, and answers the repeated request with "not found". After a try with an unknown outcome, the client
reports each refusal as unknown. A repeated `catalog add` already succeeds.

**Fix.** The command lists the replicas first. If it has seen the name, "not found" after an unknown outcome is a success: a leader gives that answer
only when its log has no later change of the membership. A mistyped name still fails. All 5 runs then exited 0.

**Cost.** One more request to each replica, and up to 3 s if one is silent and no listed one leads.

**Test.** `TestRepeatedRemovalSucceedsOnlyIfItsTargetIsAbsent` failed with the condition reverted.

After this fix, a new tester, a model, removed a running and a paused leader (exit code 0), and saw a mistyped name, also beside a paused
leader, and a repeated removal exit 3.

A tester, a model, paused and killed the leader around 8 removals, starting with seven replicas: the 4 of members exited 0 and took effect, and the 4 of a mistyped name exited 3.
