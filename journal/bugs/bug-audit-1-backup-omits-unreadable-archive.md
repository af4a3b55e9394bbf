# audit-1: A backup omits the archived audit records that no running replica can read

Status: fixed

A model chose this behaviour when it added the archive to backups.

**Cause.** The export ended at the first file that the writer lacks or cannot read, and that no other replica serves. A failed backup would be worse: it stops garbage collection, and an unconfirmed backup
is taken exactly when the other replicas are down. The next increment continued at that file, but one that is damaged on every replica ended every later export. Only the writer's log said so.

**Fix.** The export asks each replica to skip its unreadable files, and takes the oldest records that any returns. Advancing by one file after each error was rejected: sequences jump by 10^12 at a restore,
and each step would wait for the replicas that are down. Those are not asked again after the first gap. `ReadBackup`'s last response and `BackupRecord` have the missing ranges, and the CLI prints them.
An increment inherits its parent's ranges. Writing a full backup instead would make every backup full while one file stays damaged.

`TestExportSkipsAndReportsSegmentsThatNoReplicaServes` and `TestDownloadReportsMissingAuditRecords` cover the export and the download. The inheritance and the CLI's output have no test.
The default backups on a replica's own disk have no record, so they only log the ranges.
