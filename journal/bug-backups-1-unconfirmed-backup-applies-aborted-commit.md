# backups-1: A restore from an unconfirmed backup applies a commit that `resolve` had aborted

Status: open

Found by a tester, a model. It shows on fd9302c too. It breaks C4 and CL3: a refused commit never takes effect. backup.md says
only that an unconfirmed backup may lack commits.

A `put --force` reached only the leader. Under the next leader, `resolve` exited 5. The other two disks were then lost, `catalog
backup` wrote an unconfirmed backup of the first leader, and `catalog restore` used it. The aborted content replaced the
acknowledged version.

**Cause**, from reading. The fix of [recovery-14](bug-recovery-14-trust-disk-applies-aborted-commit.md) covers only `trust-disk`.
`Engine.ListCommands` returns the whole log without terms, and `backup.Load` applies it before it has asked the witnesses.

**Test.** `test/bugs/testdata/backups/unconfirmed_backup_applies_aborted_commit.sh`. No fix was attempted.
