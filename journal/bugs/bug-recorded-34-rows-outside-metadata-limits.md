# recorded-34: Superseded versions, ended leases and entries from before the upgrade escape the metadata limits

Status: fixed

Collected from the journal by a model.
Recorded in the project's journal and documents. Not attempted. The usage rows are part of the log's format, so a fix needs a new
feature level and a recount of every existing catalog.

**Fix, at level 3.** Each change that adds no entry counts 128 bytes toward its user's `user_metadata_limit` for the retention.

| option | cost for each overwrite, and each purge of one |
| --- | --- |
| Charge in the commit, as for a long path | one more row read and written in each |
| Charge a sample of the commits, by a hash of the leader's time | almost none, but a small limit refuses at random |
| **The indexer of the change log charges each range, and its deletion refunds it** | one counter read in the commit. Chosen |

The indexer already reads every record. A range that leaves a user above the limit sets that counter, and only then do commits read their user's row.
So a user can exceed the limit by 2 s of changes, or by 256. No recount is needed: earlier rows were never charged, and expire. Removals always pass.

Ended leases have a separate allowance of one for each 256 bytes of the limit. Refusing a lease would keep the user from reading and deleting, so those
beyond it are kept for `lease_ttl` instead of 24 hours, after which `resolve` cannot tell their outcomes.

Entries of v0.1.0 still count only from their first change. Nobody can add one, so they let no user grow the catalog.

`TestRetainedChangesCountTowardTheMetadataLimit` and `TestEndedLeasesBeyondTheMetadataLimitAreKeptBriefly` cover it.
