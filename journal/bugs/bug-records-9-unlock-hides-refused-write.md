# records-9: an unlock succeeds after another process's refused commit has dropped its write

Status: fixed

Found by a tester, a model, on 762d099, by reading.

- Script: `unlock_hides_refused_write.sh`; its control, on two mounts, passes. Promises: L4, M8. Also on fd9302c.
- Trigger: two range holders share a draft, and its commit fails for good. The script uses a quota.
- Harm: the second holder's unlock returns 0, and the next holder reads the old content. The refused draft is kept as usual, but
  this process is not told at its unlock.
- Cause: `failInode` (internal/mount/commit.go) drops the draft and the handles' contributions, and sets only `n.failure`.
  `publishBeforeRelease` (lock_release.go) looks for a draft or a diversion, and never at that.

Fix: a release returns the failure of an inode that its holder can write to, if that happened since the holder's first request.
`testUnlockAfterRefusedCommit` failed without the fix, and passes with it. The script passes. Cost: a holder that has written nothing gets the error too.
