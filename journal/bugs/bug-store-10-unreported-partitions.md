# store-10: `under_replicated_blocks` is 0 while every copy is down

Status: fixed

The block layer tester, a model, stopped all holders of a file and changed the leader. The count fell to 0.

**Cause.** Block counts come from heartbeats, and the new leader had none.

**Fix.** Such a partition counts as 1,000,000,000 blocks, which keeps the documented upper bound. Storing the counts in the
catalog would need a new row format.

**Test.** `TestNewLeaderCountsUnreportedPartitionsAsUnderReplicated` failed without the fix. The script passes.

**Cost.** In that state the number says nothing about the true size.
