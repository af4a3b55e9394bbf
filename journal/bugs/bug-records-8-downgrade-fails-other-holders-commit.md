# records-8: a downgrade fails another holder's commit on its mount

Status: fixed

Found by a tester, a model, on 762d099, in a record of three mounts. It needs no fault. The cause comes from reading.

- Script: `downgrade_fails_other_holders_commit.sh`, within six writes; its control, which unlocks, passes. Promises: L3, L5. Also on fd9302c.
- Harm: an unlock or `fsync` fails with `EBUSY`, and the write goes to a conflict name, although its lock was held throughout.
- Cause: a commit requires every exclusive range that the mount has on the file. `commitUnderLocks` (internal/mount/rebase.go) repeats it
  after a concurrent release, but `lockRange` (locks.go) does not count a downgrade as one with `beginRelease`.

Fix: a downgrade counts as a release, so the commit is repeated.
`testCommitsBesideDowngrades` failed without the fix, and passes with it. The script passes. Cost: none.
