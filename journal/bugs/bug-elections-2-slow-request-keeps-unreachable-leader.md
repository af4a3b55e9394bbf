# elections-2: a slow `upgrade status` keeps a leader that other clients cannot reach

Status: fixed

Found by a tester, a model, who checked the fix of rollouts-6, of which it is a regression. It breaks O5, and widens promises-8.
One block server was paused, and a workstation repeated `upgrade status`. Another, with three `put` commands, reached only the followers.
The leader did not resign within 45 s, in 3 of 3 runs. With 8 or 20 such commands, it resigned within 5 s. v0.2.0 resigned within 3 s.

**Cause**, from reading. `ClientCounters.recordCheck` in `internal/catalog/nodecheck/leader_link.go` now counts any pending request as two
essential ones, which offset 20 redirects in each round.

The script showed it in 3 of 3 runs. Its control passes, as does v0.2.0. The tester attempted no fix.

**Fix.** That of [promises-8](bug-promises-8-leader-stays-unreachable-for-one-host.md), with its tests: the leader may stay, and a follower forwards those clients' requests. The script passed 2 of 2 runs.
The weight of a pending request is unchanged.
