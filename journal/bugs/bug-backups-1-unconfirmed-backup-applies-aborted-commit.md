# backups-1: A restore from an unconfirmed backup applies a commit that `resolve` had aborted

Status: fixed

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

**Without witnesses during the download,** the backup has the entry. Storing the terms would change the format, and is not needed: a
leader appends no command until its first entry, which is empty, is committed. So overwritten commands begin exactly at the index of a later
term's start, and the restore ends the commands at the first such index whose command is not empty. Probes and membership changes are
empty too, so a backup now writes those as an existing command that has no effect.
`TestRestoreOmitsCommandsThatAWitnessContradicts` was seen to fail without it, and the second script passes. Cost: such a backup is
loaded once more. As with `trust-disk`, only a term that a witness has stored contradicts an entry (recorded-2). A backup that v0.2.0
wrote is checked too, unless its first overwritten entry is a membership change.

A new tester, a model, saw restores omit the aborted commit with and without witnesses during the download, and keep every acknowledged commit of an
unconfirmed backup after another restore and after `trust-disk` of the same or of a lagging replica.
