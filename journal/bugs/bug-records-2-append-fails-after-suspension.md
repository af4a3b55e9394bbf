# records-2: appends fail for good after a long suspension

Status: fixed

Found by a tester, a model, on 762d099, in two records of three mounts under faults. The cause comes from reading.

- Script: `append_fails_after_suspension.sh`; its control passes. Promises: M12, M17. Also on fd9302c.
- Trigger: a workstation sleeps overnight while a job logs to a shared file, and GC frees the version on which its appends began.
- Harm: the pending appends go to a local copy, and every later `write` through the open descriptors fails with `EIO`.
- Cause: the commit reads the last block of the freed base and gets `ErrLeaseExpired`. `commitUnderLocks` (internal/mount/rebase.go)
  moves appends to the newest version only after `ErrConflict`, although they need nothing of their base.

Fix: appends also move to the newest version after `ErrLeaseExpired`, at a commit and at the next write. That alone did not pass
the script, because reading them back needs the base's last block too. They are then read from the spool, so a mount without local
copies still fails them, with `EIO`. `TestAppendsOutliveTheirFreedBase` failed without the fix, and passes with it. The script passes. Cost: none.
