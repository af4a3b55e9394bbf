# api-1: A transaction with `Rebase` and another operation starves, and slows its files' writers to 1 commit/s

Status: open

Found by a tester, a model, on d2eca42. The cause comes from reading. No fix was attempted, because time ran out.

- Script: `rebase_with_other_operation_starves.sh`. Promises: O12, GO9. Passes on fd9302c: a regression of the fix of library-4.
- Harm: without a fault, `Edit(/b, Rebase)` with `SetAttributes(/a)` has not committed after 30 s beside 4 writers that rebase both files. They fall from about 100-200 commits/s to 1.
- Cause: `rebaseFiles` (rebase.go) takes turns only on files with `Rebase`, but `GateCommit` (internal/catalog/server/turn_queue.go) waits for all contended paths. The commit holds /b and waits for /a, whose holder waits for /b. The turn on /b expires after 2 s, and the commit loses again.
