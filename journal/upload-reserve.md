# The space that moves leave to uploads

**Problem.** Four stores of 512 MiB were 76% full. `server drain` filled the other three to the last block, never ended, and every
upload was refused, while `status` said `healthy`. Only the copies for a server that is down kept a reserve.

## Where the reserve is

| option | result |
| --- | --- |
| A share of each store, as the copies for a server that is down had | Rejected by arithmetic. A partition is about 3% of a store, so at 95% full any reserve above 2% stops all repair. The existing one was 3.3% there |
| A share of the sum of free bytes | Wrong with unequal machines: one empty machine satisfies it, and an upload needs three. It also forbids the moves onto a new machine that relieve a full cluster |
| **The bytes that can be uploaded** (chosen) | An upload of *L* fits if the machines' free bytes, each counted up to *L*, add up to 3*L*. That is one subtraction for each move. A move that takes nothing from the sum is always permitted |

The reserve is 3% of the capacity. A larger one for small clusters (10%) was considered, and would stop repair in a test cluster at
90%. `TestClusterThatIs95PercentFullReplacesAMachine` covers the case that the per-store reserve could not serve.
The second copy of a partition may use the reserve, because a refused upload can be repeated and a lost block cannot.
`TestThirdCopyLeavesSpaceForLastCopy` had a case that filled a store to the last byte, and now leaves it a sixth.

A drain is checked by running the planner to its end on a snapshot, not by comparing sums: racks, machines and partition sizes
decide what fits. The check is on the leader before the log entry, because it reads heartbeats, so the entry is that of v0.3.0.

## One threshold for "full"

The catalog called a store full below one block, and the store refused any put larger than its free space. A put has up to 16 MiB at any
block size, so no constant in the catalog matches: five blocks miss large patches, and 16 MiB wastes half of a small store.
The store now reports no free space while the latest put that it refused would still not fit. That replaced `batchSpaceFactor`, a
second pass of partition creation for stores that "may never become full". The flag is in memory, so after a restart it takes one more refusal.

## Last copies

A server that was killed a second ago counts as up, and so do the two that died with it. A check at the time of the request therefore
passes exactly when a rack has just lost power. The controller repeats the check before it declares stores lost, which
covers a server that stops during its drain.

**Wrong guess:** that a heartbeat which arrives after the request shows a running server. `TestRemovalGivesUpLastCopiesOnlyIfForced` failed
once on a saturated machine, and the removal gave up last copies. A keepalive that was in flight made the killed server look alive, and the controller then
ran between the verdict on it and those on the four that were killed with it. Both checks now count a copy only if its server has answered
a ping that the leader *sent* after the request, or after the removed server's timeout. Each has a test in virtual time that failed before.
