# guides-2: A damaged default backup replaces its three intact copies

Status: fixed

Found by a tester, a model. Promise: BR5, and that of docs/backup.md that the last copy by name can be restored. fd9302c has no copies.

- Trigger: the leader's disk damages its newest default backup after that was copied. Within the hour, the replica restarts and leads again. Then the catalog's disks are lost.
- Harm: `catalog restore` refuses all three copies. The operator must use the previous backup, which lacks another hour of commits.
- Cause: a new process sends its newest backup again. `sendCopy` does not verify the file, and `publishCopy` renames it over the copy of the same name.

The tester's script showed it in 3 of 3 runs, and its control passes. It also showed with three replicas and a backup of 19 MB.

**Fix.** A server keeps a copy that it already has. `TestResentBackupDoesNotReplaceItsCopy` was seen to fail without that, and the script passes.
Cost: a restart of the leader no longer replaces a copy that the server's disk has damaged.

A new tester, a model, killed the leader three times, erased the catalog, and restored it from a copy in 3 of 3 runs, without damaging a backup.
