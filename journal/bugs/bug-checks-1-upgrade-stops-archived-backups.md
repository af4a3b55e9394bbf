# checks-1: An upgrade stops backups and garbage collection if the last backup was moved away

Status: fixed

Found by a tester, a model, by reading. It is a regression: fd9302c has no such check. It breaks B5 and the changelog's
statement that an upgrade from v0.2.0 needs only restarts.

A job moved each scheduled backup from the backup directory to an archive, and the catalog was then upgraded. The new leader
reported `backup_failed` with "the leader's backup directory is not the one that received the last backup", although the
directory was the same. It wrote no backup, and the requested GC cycle was not released. It showed from v0.1.0 and from
fd9302c. The control, which moves the backups only after the new release has written one, passed from both.

**Cause**, from reading. `checkSharedDirectory` accepts a moved backup only by `.newest-CLUSTER`, which earlier releases never
write. Only a successful backup creates that file, so the refusal lasts until an operator sets the schedule again. The same
should follow whenever a leader of an earlier release has written the last backup, because the file then has an older name.

**Narrowed.** A leader that finds the last backup now writes the file at once, so the backup may be moved from then on.
`TestBackupOfAnEarlierReleaseMayBeMovedOnceTheLeaderHasSeenIt` was seen to fail without that.

**Fix** for a backup that was moved before. A leader that marks the directory logs the backup's path with `/./` before the name, which
earlier releases store and compare as they did. A path without it gets no strict check: the directory passes if it was modified since the
time in the backup's name, less a minute for clock skew. An idle mount point still fails. `TestBackupOfAnEarlierReleaseMayBeMovedBeforeTheUpgrade`
was seen to fail without that, and the tester's script passes.

Cost: right after an earlier release's backup, a wrong directory that was modified at that time is accepted, as those releases accept any.

A tester, a model, changed the leader 6 times among one replica with the fix and two of fd9302c: backups continued, and after the upgrade an empty replacement directory raised `backup_failed`, and the newest backup restored.
