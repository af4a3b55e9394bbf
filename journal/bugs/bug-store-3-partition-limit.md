# store-3: The outage of one large server stops all uploads at the partition limit

Status: fixed

The block layer tester, a model, stopped the largest of four servers twelve times, or once after shrinking the cluster. Uploads
then failed.

**Cause.** Rebalancing put the large server into every partition, and at 150% of the usual count no partition could be created
without it.

**Fix.** The limit does not apply while no partition is writable, and rebalancing leaves a few partitions off each machine, so
that outages create none.

**Test.** `TestOutagesOfTheLargestMachineNeedNoNewPartition` and `TestPartitionLimitDoesNotStopUploads` failed without the fix.
Both scripts pass.

**Cost.** A machine with a third or more of all capacity holds about 6% fewer partitions.
