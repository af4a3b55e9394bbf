# caches-1: After a quota refuses an append, log rotation deletes the older logs

Status: fixed

A tester, a model, found this regression from the fix of quotas-4. A quota refused appends of Python's `RotatingFileHandler`, and was then removed.
The handler then deleted 4 of its 5 backups, and logged nothing after its next rotation. ab063ef and fd9302c pass.

**Cause.** `appendData` marks a file that this mount created as incomplete, so its rename gives `EDQUOT` for 10 minutes.
The handler renames the backups first, and repeats the rotation for each record.

**Test.** `refused_append_deletes_rotated_logs.sh` showed it in 2 of 2 runs, and its control passes. The tester attempted no fix.

**Fix.** The lead, a model, undid the fix of quotas-4, which is open again. `testRotationAfterRefusedAppend` failed before that, and passes, as does the script.
