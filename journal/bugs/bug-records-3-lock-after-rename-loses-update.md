# records-3: a lock that outlives a rename over a file loses an update

Status: fixed

Found by a tester, a model, on 762d099, by reading. It needs no fault.

- Script: `lock_after_rename_loses_update.sh`; its control, a rename to an absent name, passes. Promises: L2, L3, L4. Also on fd9302c.
- Trigger: a process keeps one range locked while the file is renamed over another, and until the source's entry is purged.
- Harm: its next lock is granted without a move to the current version, and its write is merged over another machine's, without an error.
- Cause: a `LockOwner` keeps the inode of its first request. Only the source's `locations` row leads from that to the successor, and
  `purgeInode` deletes it. `FindLockedFile` (internal/catalog/namespace/locks.go) then returns no file, and `refreshLockedInode`
  (internal/mount/refresh.go) takes that for a removal and keeps the old content, although the inode knows the new number.
- By the same reading, not run: `Lock.Acquire` reports such a file as removed; a `restore` of the source's name has the effect at once;
  and a read-only descriptor from before another machine's rename stays stale at its first lock.

Fix: each request of a mount carries its inode's present number (`Lock.SetInode`), and a grant without a file is checked by a lookup.
`TestLockOutlivesRetentionOfRenamedEntry` failed without the fix, and passes with it. The script passes. Cost: one request for a lock on a
removed file. A holder that has never learned the new number is [recorded-13](bug-recorded-13-beyond-the-retention.md): the file
looks removed, and a mount's writes to it are a conflict.
