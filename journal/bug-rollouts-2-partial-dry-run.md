# rollouts-2: a new leader reports part of a dry run as all of it

Status: open

Found by a tester, a model, who read the administrative calls for their behaviour at a change of leader.
It breaks G11. The leader was killed during `gc run --dry-run`, with all four block servers running. The command exited 0 with
`freeable_blocks` 101 instead of at least 192, and `omitted_replicas` 0. It depends on the phases of the servers' polls.

**Cause**, from reading. `sumDryRun` in `internal/catalog/gc/status.go` takes the workers that have polled in this term for all reachable
ones. Polls are up to 10 s apart. `findOldestSweptCycle` does the same, so `gc run --wait` may return early; that was not run.

v0.2.0 has it too. The tester attempted no fix.

**Test.** `test/bugs/testdata/rollouts/new_leader_reports_partial_dry_run.sh`
