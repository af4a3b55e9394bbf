# quotas-1: Reaching a quota loses an acknowledged SQLite transaction

Status: fixed

A tester, a model, found this remainder of connectors-21. It breaks mount.md's "SQLite loses only the refused write" (M10). One process inserted rows in
WAL mode with `synchronous=NORMAL` under a fixed quota, with no other client. In 3 of 3 runs, the last insert that succeeded was missing afterwards.
The refused file went to a local copy. fd9302c passes the script, but lost 34, 1 and 1 inserts in the same three runs.

**Cause.** From reading: `checkQuota` asks the catalog again only within 256 KiB of the remainder that it last saw for that file. A checkpoint uses
more than that for the database, so the log's writes pass, and their commit at the unlock is refused, which SQLite ignores. The database's remainder is outdated in the same way.

**Test.** `checkpoint_outdates_quota_of_log.sh` showed it in 2 of 2 runs, and its control passes. The tester attempted no fix.

**Fix,** by a developer, a model. The margin of `checkQuota` grows by what this mount has committed since that file's last check. `testQuotaAfterCheckpoint` failed without the
fix, and passes with it, as does the script. Cost: one more request for a growing file, once the mount has committed as much as its quota leaves.
Another machine can still use the space first, and SQLite ignores the refusal at its unlock unless `synchronous=FULL`.
