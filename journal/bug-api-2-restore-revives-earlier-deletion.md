# api-2: After a catalog restart, a recursive `Restore` revives a file that was deleted earlier

Status: open

Found by a tester, a model, on d2eca42. The cause comes from reading. No fix was attempted, because time ran out.

- Script: `restore_revives_earlier_deletion.sh`. Promise: CL16. Passes on fd9302c: a regression of the fix of core-7.
- Harm: a file that was deleted 25 s before its directory is restored, and `OmittedDeletionCount` is 0. No clock is wrong.
- Cause: `measurePause` (internal/catalog/namespace/relink.go) takes a delay of the epochs by 10 to 70 s (at `epoch_interval=10s`) for a clock step. Epochs stop in an outage.
