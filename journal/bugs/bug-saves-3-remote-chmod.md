# saves-3: Another machine's `chmod` fails a save by rename

Status: fixed

Found by the saves tester, a model. It is a regression from the fix of [mount-20](bug-mount-20-save-with-backup.md).

An entry shows a rename and a `chmod` alike, as a later change time. If the mount had not looked the target up before the save, it reports a conflict: `EBUSY`, and the work is under a conflict name.
We keep that fix, because the earlier bug replaced another machine's save without an error. Telling the two apart needs the time of the last rename in the entry, a change of format for which time ran out.

The mount now asks for the [renames in the replica's memory](bug-mount-20-save-with-backup.md#renames-in-the-replicas-memory) before it reports that conflict.
`testChmodDuringSave` failed without this, and passes with it, as does the tester's script.

What remains: a replica that runs v0.2.0, or has restarted during the save, cannot rule a rename out. `saves-3_chmod_and_restart_fail_save.sh` shows that.

A second reader, a model, saw no false `EBUSY` in 119 saves after a remote `chmod` or an earlier rename, during a rolling upgrade, six leader kills and the finalization.

**Fix** of that remainder, at feature level 3. A file's location row has the revision of its last rename, so a restart loses nothing.
`TestLastRenameOutlastsTheMemoryOfAReplica` replaces the script, which passed after the fix.
