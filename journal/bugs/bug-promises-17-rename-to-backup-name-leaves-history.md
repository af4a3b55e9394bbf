# promises-17: a rename to `NAME~` leaves the history behind

Status: open

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks C20 on a mount. `NAME~` had two new versions, and the earlier ones stayed readable at `NAME`. Locks and appenders followed the rename.

**Cause.** This was deliberate since applications-19, so that an editor's save continues the history.

v0.2.0 passes the script. The tester attempted no fix.

**Attempt.** The rename was made an ordinary one. Only if the same mount then creates `NAME` within 10 minutes, which is an editor's save, does that creation
move the history back and give `NAME~` a new version. Blender's backup is unchanged.

**Cost.** One more commit for each such save. If that commit fails, or `NAME~` has a writer on the mount, the history stays at `NAME~`.

**Test.** `testEditorHistory` failed without the fix, and passes with it. The scripts of this bug and of applications-19 pass.

A new tester, a model, tried the fix. 32 cases with descriptors beside a rename matched fd9302c at level 2, but level 1 showed signals-1, and 15 kinds of save with a backup showed signals-2.

**Undone,** because it broke `sed -i~` and failed other mounts' writers. `rename_to_backup_name_leaves_history.sh` shows the bug again.

A new tester, a model, tried nine uses of `NAME~` after the undoing, without root, among them `sed -i~`, `mv -b`, `rsync -b`, Vim and an open appender, and each kept the content and the history at `NAME`.
