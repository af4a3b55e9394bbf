# Limits on what one user can consume

A user without a grant filled the cluster with open transactions. Eleven directory clones under a 1 MiB quota made a catalog of
261 MiB. A reader stopped the reclamation of a family, and one user could overwrite the audit log. The applier is the cluster's
bottleneck, so no fix should add rows to a publish.

## Uncommitted bytes

| option | objection |
| --- | --- |
| Clients reserve bytes in their leases | Binds neither v0.1.0 nor a faulty client, and adds log entries |
| Block servers report to the leader, which refuses | Reacts after two polls, about 2 s, in which a small cluster fills. Lost at each election |
| Each block server counts for itself | Lost when that server restarts |

The last was chosen. A server asks the catalog which transactions have closed, every 10 s and before it refuses. A share of the
capacity is no limit on a cluster that is 80% full, and a fixed size suits no two clusters, so the limit is the store's free
space: a user can take half of what was free.

For the write grant, withholding the lease token looked simplest. But a token outlives the grant, and a v0.1.0 client takes it
only when it opens the lease, so a later grant would not reach a running mount. Block servers get the list of writers, and ask
the catalog about anyone else.

## Entries and attributes

Adding them to a quota's bytes would change the documented sum. They are a second sum in the usage rows, which a commit that
changes a size writes anyway. Creating an empty entry or changing an attribute now writes them too; a patch does not. Entries
from before the upgrade, and their directory clones, are not counted. The property test found that the first version missed
implicitly created parents.

That bounded nothing in a cluster without quotas. A default quota on `/` would let one user exhaust it for all, and sums per user in
each directory would grow with the users. So one row per user counts owned inodes from creation to purge, and live leases. Removing a
tree stays constant-time, and a loop that creates and deletes is bounded too; the price is that a deletion makes room only after
`retention`. An inode from before the upgrade is charged at its first change. Superseded versions and ended leases are still bounded
only by rate times retention.

## Unreadable trees

- Letting the mark ignore a node that no replica has would free the children of one whose disk returns later (R9).
- Signed put receipts prove the root, and not what it points to.
- The leader reads the new nodes before it proposes. Chosen, but only for a user who may not write the family's oldest file,
  because it costs a round trip per node: about two for a small patch. Whoever may write that file could delete it anyway.

Data blocks are not checked. A missing one damages only its own version, and stops no mark.

## Audit log

A ring for each user needs a counter row per commit, and a merge over all users per page. Instead, records are appended by
sequence, and the leader deletes the oldest records of the busiest users in logged batches.
