# repair-4: Repair and moves put all three copies of existing blocks into one rack

Status: fixed

The repair tester, a model, removed one of three racks. Stopping a second made a file unreadable.

**Cause.** Placement preferred one rack to a partition's excluded rack, even if the partition held blocks.

**Fix.** Only an empty partition does. So what is written to standby partitions during the outage of a rack moves to both racks
afterwards, and new standby partitions are created.

**Test.** `TestBlocksStayInTwoRacksAfterTheLossOfTheThird` and `TestBlocksWrittenDuringRackOutageMoveToBothRacks` failed without
the fix. Both scripts pass.

**Cost.** With two racks, each outage of one adds about 3% to the partitions. From their limit on, uploads pause for a few
heartbeats at the start of such an outage.
