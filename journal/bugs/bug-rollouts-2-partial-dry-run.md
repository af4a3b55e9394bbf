# rollouts-2: a new leader reports part of a dry run as all of it

Status: fixed

Found by a tester, a model, who read the administrative calls for their behaviour at a change of leader.
It breaks G11. The leader was killed during `gc run --dry-run`, with all four block servers running. The command exited 0 with
`freeable_blocks` 101 instead of at least 192, and `omitted_replicas` 0. It depends on the phases of the servers' polls.

**Cause**, from reading. `sumDryRun` in `internal/catalog/gc/status.go` takes the workers that have polled in this term for all reachable
ones. Polls are up to 10 s apart. `findOldestSweptCycle` does the same, so `gc run --wait` may return early; that was not run.

v0.2.0 has it too. The tester attempted no fix.

**Fix.** For the first two poll intervals of a term, the leader reports no dry run, and `swept_cycle` 0. So `--dry-run` and `--wait` take up to 20 s longer after a change of leader.

**Test.** `TestNewLeaderReportsNoSweepResultBeforeEveryWorkerCanHavePolled` fails without the fix, and the tester's script passed with it.

A new tester, a model, killed the leader 0.2 to 3 s after starting each of five dry runs, which all reported the same 195 blocks; after an election, `gc status` prints "swept cycle 0".
