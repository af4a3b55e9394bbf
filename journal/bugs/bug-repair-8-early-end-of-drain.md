# repair-8: `server drain` returns before the last partitions are copied

Status: fixed

The repair tester, a model, paused the draining server for 3 s during its last moves.

**Cause.** The command ignored the former replicas of a server that was down at one poll.

**Fix.** The catalog counts the former replicas whose partitions lack three complete members, and the command waits for those.

**Test.** `TestMoveIsIncompleteUntilTheNewMemberHasSynced` failed without the fix.
`TestDrainOfStoppedServerWaitsForIncompleteMoves` covers the command. The script passes.

**Cost.** Draining a stopped server waits for the copying.
