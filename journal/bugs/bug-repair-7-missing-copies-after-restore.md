# repair-7: After a restore's full pass, blocks lack copies under a healthy status

Status: fixed

The repair tester, a model, found restored blocks with two copies until the second cycle.

**Cause.** The member that swept first took its missing rows for dead, by the tombstones of the peers that had not.

**Fix.** See [repair-1](bug-repair-1-tombstones-before-restore.md).

**Test.** `TestTombstoneOfEarlierEraDoesNotPreventRepair` failed without the fix. Both scripts pass.

**Cost.** None.
