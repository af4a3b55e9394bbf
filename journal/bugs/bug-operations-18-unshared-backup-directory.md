# operations-18: A backup directory that is local on one replica raises no alert

Status: fixed

Found by the operations tester, a model. That replica wrote backups to its own disk, GC proceeded, and the newest shared backup
lost its blocks.

A leader now fails with `backup_failed`, which holds GC, unless its directory has the last recorded backup. Requiring the file
itself would stop GC wherever backups are moved to an archive, so a hidden file with its name also counts.

`TestBackupDirectoryThatLacksTheLastBackupIsReported` fails without the fix, and the script passes. Cost: one `stat` in each
epoch, and the schedule must be set again after the directory is replaced.
