# quotas-4: After a quota refuses an append, a save by rename publishes the incomplete file

Status: open

A tester, a model, found this remainder of connectors-1 (M8, M10). After `mktemp`, an append to that file got `EDQUOT`. `mv` then replaced the target with the empty file,
and there was no local copy. Without `O_APPEND`, or on a full cluster, the rename fails and a local copy exists. fd9302c has it too.

**Cause.** From reading: `appendData` returns the refusal before the write reaches the draft, to keep the earlier appends, and does not call `recordFailedSave`.

**Test.** `refused_append_is_renamed.sh` showed it in 2 of 2 runs, and its control passes. The tester attempted no fix.

**Failed attempt,** by a developer, a model. A refused append marks a file that this mount created as incomplete, so its rename fails for 10 minutes, as after any failed save. The earlier
appends are in the file, so there is no local copy. `testRenameAfterRefusedAppend` failed without the fix, and passes with it, as does the script.
Cost: a log that this mount created cannot be rotated by rename in that time.

Another tester, a model, saw that a rename fails, and succeeds after a truncation, and that the failure makes a log rotation delete its backups (caches-1).

The lead, a model, undid this fix: the refused rename made a rotating logger delete its backups (caches-1), which is worse.
