# upgrade-5: Before `upgrade finalize`, appends to a replaced file go into the replacement

Status: closed. It needs feature level 1, at which v0.4.0 does not run. Its script is in commit 0c21937.

Found by the upgrade tester, a model.

At level 1 a rename over a file is stored as a new version of it, and storing anything else would diverge from v0.1.0 replicas. Refusing every newer version would end concurrent appends.
Writes and `fchmod` now move only to a version that begins with the content of their own, and writes also [after a truncation](bug-writes-9-copytruncate.md).

What remains: a replacement that begins with the old content, as any does if that was empty, or that looks like a truncation, still gets the appends. Level 1 stores nothing that tells it from an append.

We considered a token in an extended attribute, which a rename over the file replaces and an append keeps. We did not build it: each `open` for appending
could then change the file, and the token would stay on it after the upgrade.

Test: `TestSavesByRename`, "a replacement gets no earlier writer's changes", at level 1. It fails without the fix and passes with it. The bug's script passes.

Cost: at level 1, appends after another machine's rewrite are a conflict, as with v0.1.0's mount.

The mount now also asks for the [renames in the replica's memory](bug-mount-20-save-with-backup.md#renames-in-the-replicas-memory), at the cost of one lookup for each lost race at level 1.
The test covers replacements that extend or shorten the content. It failed without this, and the script for an empty file passes with upgraded replicas.
The content still decides if the replica runs an earlier release or has restarted since the rename, as `upgrade-5_appends_enter_replacement_beside_old_replicas.sh` shows.

A new tester, a model, found holders-5, and that an open appender now gets `EBUSY` after another machine appends to the log and
renames it away and back, which fd9302c merged.

A second reader, a model, read this change and found no fault, but ran no case of it.

A developer, a model, built a mount that assumes a replacement whenever the replica has no record of renames. The script passed, but beside replicas of v0.1.0 an append
that merely followed another mount's went to a conflict name, which breaks M17 in far more common use. We did not keep it.
