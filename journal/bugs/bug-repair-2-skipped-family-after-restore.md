# repair-2: `gc resume` drops the last copies of a verified file whose family is skipped

Status: fixed

The repair tester, a model, restored a file that only a former member held, in a family with lost clones. The former member was
released without being copied.

**Cause.** A skipped family kept its frontier from before the restore, so the file's blocks still counted as dead after the full
pass.

**Fix.** The first sweep of an era discards the earlier frontiers, and starts a sync. The members then copy all of that family's
blocks. Making releases wait for a cycle without skipped families was rejected, because one damaged file would stop every drain.

**Test.** `TestSkippedFamilyKeepsNoTombstoneOfEarlierEra` failed without the fix. The script passes.

**Cost.** After a restore, a skipped family's garbage can get three copies until the family is marked.
