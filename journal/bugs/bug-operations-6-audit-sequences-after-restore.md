# operations-6: After a restore, the documented audit export silently misses records

Status: closed. It needs feature level 1, at which v0.4.0 does not run. Its script is in commit 0c21937.

Found by the operations tester, a model. A restore skipped every counter but the audit log's, so `audit --after` took new records for exported ones.

Fixed from feature level 2: a new era starts at its number times 2^40. Without `--after`, the command still lists the newest records across
that gap. `TestDeploymentGuide` was seen to fail with the fix reverted, `TestNewEraSkipsSequencesAndListsEarlierRecords` covers the listing, and the
tester's script passes. Cost: sequences jump at a restore.

What remains: a restore before `upgrade finalize`. Level 1 keeps the log in a ring buffer, in which v0.1.0 reads every slot, so it cannot have a gap.
