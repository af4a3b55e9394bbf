# rollouts-1: an election just after `upgrade finalize` ignores earlier shared locks

Status: fixed

Found by a tester, a model, who read the administrative calls for their behaviour at a change of leader.
It breaks L1 and L2. Five running clients held shared locks from level 1, and a writer retried its exclusive locks. The leader was killed
as soon as `finalize` had returned. The writer got one lock in one run, and two in another. With the leader running, it got none.

**Cause**, from reading. The fix of upgrade-3 awaits the leases of level 1 only in the first lock term: `beginTerm` in
`internal/catalog/locks/term.go` lists them if `currentTerm` is 0. A client reports every 2 s, so the second term can begin before it has
registered, and then waits for nobody.

v0.2.0 has it too, as upgrade-3. The tester attempted no fix.

**Fix.** Each term awaits the leases of level 1 that have not registered. Cost: while such a client runs and uses no lock, exclusive locks wait 5 s after an election.

**Test.** `TestLaterTermAwaitsLeasesOfLevel1` failed without the fix, and passes with it, as does the script.

A new tester, a model, killed the leader three times from just after `upgrade finalize`, and a shared `flock` from level 1 excluded another mount each time, as it also did on ab063ef.

A new tester, a model, saw a shared lock of level 1 survive three elections, after each of which an idle client of level 1 delayed an exclusive lock on another file by 5.5 s.
