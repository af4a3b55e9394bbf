# Our design beside prior work

The studio asked for the work on copy-on-write trees, epoch-based reclamation and tombstones to be studied. The rows on
Storj, git, JuiceFS, crossbeam, Duplicacy, Riak CS, ScyllaDB, Garage, Ceph, TernFS and lakeFS follow a survey made before
any code was written. The papers are summarised from memory and were not reopened. None of these systems was run for this entry.

## Copy-on-write trees

Path copying (Driscoll, Sarnak, Sleator and Tarjan, 1989) makes an update cost the height of the tree. The systems that use it
differ in how they learn that a shared block is free.

| system | how it frees | why it does not fit here |
| --- | --- | --- |
| WAFL | one bit per block and snapshot | suits a few snapshots of a volume, not 100 million versions |
| ZFS | birth times and dead lists | needs snapshots in a line; a clone holds its origin |
| Btrfs (Rodeh, 2008) | lazy reference counts | copying one node increments all its children: up to 256 durable updates on other machines, exactly once, for each node of each commit |
| JuiceFS | block lists and counts in the metadata store | a clone costs in proportion to the file |
| Storj | left reference tracking for mark-and-sweep with Bloom filters | false positives keep garbage for an unbounded number of passes, so there is no deadline |
| git | mark-and-sweep of content-addressed objects, with a grace period | a writer can refer to an object that the collector has already condemned |

We take path copying and mark-and-sweep, with exact live sets and IDs that are never reused. The cost: identical data in two
families is stored twice. Families give back the locality that ZFS gets from its snapshot chains: a cycle marks only the
families that changed.

## Epoch-based reclamation

Epochs (Fraser, 2004; crossbeam) make a short read free, and let one stalled participant stop all reclamation. Hazard pointers
(Michael, 2004) bound what a participant holds, and cost a publication for each access. Here a publication is a consensus write.
So short operations use epochs, an open file becomes a pin at the next renewal, and a lease expiry removes a stalled client.
That last step is unsafe in shared memory. It is safe here because a late reader meets an ID that was never reused, and a late
writer meets R6. Duplicacy also waits for logical progress of every client; Riak CS waits only for time, and documents losses
with slow readers and skewed clocks. TernFS gave us renewable deadlines for uploads.

A concurrent collector in a language runtime needs a write barrier. We mark a snapshot of the roots (as in Yuasa's collector)
of a heap that is immutable, so the only barrier left is "blocks of open transactions are live".

## Tombstones

| system | tombstone | failure |
| --- | --- | --- |
| Cassandra, ScyllaDB | one per deletion, dropped after 10 days | a longer outage lets repair spread deleted data |
| Garage | delays around deletion and repair | safe only within those delays |
| Ceph | a bounded log per placement group, then backfill from a primary | needs a primary and peering |

Ours resembles an observed-remove set with version vectors: "known to the summary and absent from the index" means deleted.
The summary is the set of closed transactions, whose size follows the number of live leases, not of deletions. From Ceph we take
placement groups, writes to all replicas, and former owners that keep data until the new ones are complete. From lakeFS we take
the warning that compare-and-swap retries waste the losers' work: losers keep their uploads, and the combiner folds patches.
