# audit-1: A backup omits the archived audit records that no running replica can read

Status: open

A model chose this behaviour when it added the archive to backups. `TestExportEndsAtASegmentThatNoReplicaServes` shows it.

**Cause.** The export ends at the first file that the writer lacks or cannot read, and that no other replica serves. A failed backup would be worse: it stops garbage collection, and an unconfirmed backup
is taken exactly when the other replicas are down. The next increment continues at that file, but one that is damaged on every replica ends every later export. Only the writer's log says so.

**Not attempted.** The export should skip such a file, and the backup's record and `catalog backup` should report the missing sequences.
