# backups-5: During an upgrade, an unconfirmed backup takes an upgraded replica's lower log

Status: fixed

Found by a tester, a model, in two of two runs. It needs replicas of this release and of fd9302c. backup.md promises the running
replica with the highest log (BR4).

One replica of a cluster on fd9302c was stopped, and a file was committed. After a power loss, one disk was lost. The stopped
replica started on this release, and the current one on fd9302c. `catalog backup` chose the first, and the restored catalog lacked
the file. With both on this release, or with the releases exchanged, it had the file.

**Cause**, from reading. `chooseSurvivor` compares the last term, the last index and the applied index. fd9302c reports 0 for
the first two, so any upgraded replica with a log wins.

**Fix.** Terms are compared only if both replicas report one. Otherwise the higher of the last and the applied index decides.
`TestLogEndsOfBothReleasesAreOrdered` was seen to fail without that. There is no cost. An earlier release does not report the entries that it
has not applied, so the backup may still lack acknowledged commits, as its warning says.

**Reopened.** A new tester, a model, reran the original case, and the restored catalog lacked the file in 4 of 4 runs.
Both restarted replicas are recovering and report the applied index 3, so the upgraded one's last index still wins. A
backup with only the current replica running has the file.

**Second fix.** For a replica that reports no end of its log, the command reads the header of its unconfirmed backup, which has the last
index. `TestUnconfirmedBackupTakesTheHigherLogOfAnEarlierRelease` was seen to fail without that, and the tester's script passes. Cost: the
first MiB of one more download from each such replica. v0.2.0 reveals no term, so a longer log wins even if a later leader overwrote it.

A new tester, a model, reran the script after the second fix, and the backup was of the current replica.
