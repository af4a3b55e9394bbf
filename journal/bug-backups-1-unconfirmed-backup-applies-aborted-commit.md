# backups-1: A restore from an unconfirmed backup applies a commit that `resolve` had aborted

Status: open

Found by a tester, a model. It shows on fd9302c too. It breaks C4 and CL3: a refused commit never takes effect. backup.md says
only that an unconfirmed backup may lack commits.

A `put --force` reached only the leader. Under the next leader, `resolve` exited 5. The other two disks were then lost, `catalog
backup` wrote an unconfirmed backup of the first leader, and `catalog restore` used it. The aborted content replaced the
acknowledged version.

**Cause**, from reading. The fix of [recovery-14](bug-recovery-14-trust-disk-applies-aborted-commit.md) covers only `trust-disk`.
`Engine.ListCommands` returns the whole log without terms, and `backup.Load` applies it before it has asked the witnesses.

**Fix.** The replica now asks the witnesses for their changes of term when the download begins, and omits the entries that those
contradict. `TestBackupOmitsEntriesThatALaterLeaderOverwrote` was seen to fail without it, and the tester's script passes. Cost: silent
witnesses delay an unconfirmed backup by 1 s.

**What remains.** If no witness answers during the download, the backup has the entry. The restore could drop it only if the backup stored
the terms, which needs a new format. `backup_without_witnesses_applies_aborted_commit.sh` shows that.
