# fleet-2: The outage of one of two racks raises a false `blocks_unavailable`

Status: fixed

Found by a tester, a model, on d2eca42. It shows on fd9302c too. From reading: `isUnreadable` counts empty standby
partitions. `test/bugs/testdata/fleet/rack_outage_reports_unavailable_blocks.sh` shows it.

**Fix**, by the block store's developer, a model. A standby partition does not count if each of its copies was reported empty at least 10 s after the leader last offered it for uploads.
A replica reports its first block at once. A leader that took office during the outage has no reports, and still raises the alert: it cannot know that the partitions are empty.

**Test.** `TestOutageOfOneOfTwoRacksLeavesOnlyUsedStandbyPartitionsUnavailable` failed without the fix, and the script passes. No cost.
