# promises-17: a rename to `NAME~` leaves the history behind

Status: open

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks C20 on a mount. `NAME~` had two new versions, and the earlier ones stayed readable at `NAME`. Locks and appenders followed the rename.

**Cause.** This is deliberate since applications-19, so that an editor's save continues the history.

v0.2.0 passes the script. The tester attempted no fix.

**Test.** `test/bugs/testdata/promises/rename_to_backup_name_leaves_history.sh`
