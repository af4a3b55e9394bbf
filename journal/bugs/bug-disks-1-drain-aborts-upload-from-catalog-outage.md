# disks-1: a drain aborted an upload that had run during a catalog outage

Status: fixed

Found by the `disks` tester, a model.
A writer whose transaction spans a catalog outage and then the drain of all three members of a partition. No release has this bug:
the fix of core-8 introduced it.

**Cause.** `ConfirmRoutes` concluded from a route without any former store that the blocks were lost.

**Fix.** In that case it asks the current members for the first block of each unconfirmed put, and aborts only if one is missing.

**Test.** `TestUnconfirmedPutsCommitIfTheNewMembersHaveEveryBlock`. The script passes.

**Cost.** The client keeps one pointer for each put of the outage.
