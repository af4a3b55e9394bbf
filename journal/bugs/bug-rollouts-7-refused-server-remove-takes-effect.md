# rollouts-7: `server remove` exits 5 although it took effect

Status: fixed

Found by a tester, a model, who read the administrative commands for reads that follow their change.
It breaks CL2. Two of three catalog replicas were stopped while `server remove` waited for the drain. After `--timeout` the command
exited 5, and once the replicas had returned, `server ls` showed the removal. Without the outage, it exited 0.

**Cause**, from reading. `setServerState` in `internal/cli/server.go` returns the error of `waitUntilDrained` with its class, which
`upgrade finalize` drops in the same case. `server drain`, `catalog backup-schedule` and `gc run --wait` do the same; those were not run.

v0.2.0 has it too. The tester attempted no fix.

**Fix.** After their change has been acknowledged, all four commands report any failure with exit code 1, and name the change.

**Test.** `TestOutageAfterAChangeIsNoRefusal`, for `server remove`, was seen to fail without the fix. The script passes.

**Cost.** None.

After this fix, a new tester, a model, saw `gc run --wait` exit 1 in an outage, while an unknown server and an absent backup directory kept
the exit codes 3 and 2.

A new tester, a model, stopped two replicas during `server drain`, which exited 1 and named its change in 3 of 3 runs.
