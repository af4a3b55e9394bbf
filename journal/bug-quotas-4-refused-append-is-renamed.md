# quotas-4: After a quota refuses an append, a save by rename publishes the incomplete file

Status: open

A tester, a model, found this remainder of connectors-1 (M8, M10). After `mktemp`, an append to that file got `EDQUOT`. `mv` then replaced the target with the empty file,
and there was no local copy. Without `O_APPEND`, or on a full cluster, the rename fails and a local copy exists. fd9302c has it too.

**Cause.** From reading: `appendData` returns the refusal before the write reaches the draft, to keep the earlier appends, and does not call `recordFailedSave`.

**Test.** `refused_append_is_renamed.sh` showed it in 2 of 2 runs, and its control passes. The tester attempted no fix.
