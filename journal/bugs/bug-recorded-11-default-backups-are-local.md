# recorded-11: Default backups vanish with the catalog disks, and GC does not wait for them

Status: fixed

Collected from the journal by a model. Until an operator named a directory, the only backups were in the catalog's data directories.

**Fix.** The leader copies each default backup to three block servers on different machines, and `catalog restore` reads such a copy. A
backup has every path and grant, which a block server must not learn (A11), so the copy is encrypted under a key derived from the CA's.
Moving the default beside the data directory would have passed the script, and been lost with the same disk.

GC still does not wait, because a full catalog disk would then stop reclamation. With the default settings it need not: a backup is due
every hour, a sweep begins at least an hour (`grace_period`) after the purge of a version, and the purge six hours after its replacement.
So the current files of a backup stay whole for seven hours. With shorter settings, or backups that fail for longer, set a directory.

`TestDefaultBackupSurvivesTheLossOfEveryCatalogDisk` was seen to fail without the fix, and the bug's script passes.
Cost: three transfers of each hourly backup, and three backups' space on one disk of each of three block servers. A server of an earlier
release accepts no copy, and `backups_local` says so if none has. Copies stay after a schedule is set, until an operator deletes them.

A new tester, a model, restored twice from one copy, rotated copies before and after `gc resume`, upgraded from v0.1.0 and went back, and saw no fault.
