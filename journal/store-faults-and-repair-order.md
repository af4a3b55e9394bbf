# Unusable and duplicate stores, and the order of repair

## Which of two stores is the duplicate

An image and its original have one ID. Refusing whichever registers second keeps both servers running, but an old image that
starts first displaces the original. The catalog already has each store's last boot ID, so a store now keeps its latest 64, and one
that changes server must have had that boot. An image taken since the last boot cannot be told from a moved disk; there the
second one is refused. Comparing catalog revisions was rejected, because a store's revision is durable only at a sweep.

An empty directory is either a replaced disk, which must be formatted unattended, or a missing mount. Nothing can be stored
below the mount point, so each store records the mount points of the others. A server with no store left has no such record.

## Last copies

Sorting the partitions by their copies is not enough. Servers reach `repair_delay` at different times, and GC frees space in
amounts that only smaller partitions fit. So a last copy that cannot be repaired in this pass also reserves its space.

## Outages that add up

A plain sum makes a restart just after a long outage copy a whole server. So a finished outage adds at most half of
`repair_delay`, and uptime subtracts half of itself. Replacing the server is not enough either, because each return reinstates it.
The sum is kept in the leader's memory: a registration resets the stored downtime, and changing that changes what an entry writes.

## Lost or unavailable

A replica that never had a block could not rule out a failed store, so it answered "unavailable" for ever. The leader now
concludes a loss once every member has synced, no server is down and no store is offline. Recording each partition's lost stores
would be exact, and would matter in a cluster that always has a failed disk, but needs a new row format.

Servers first asked about the partitions in which they had missing rows. A test on real processes still got "unavailable": when the
root of a tree is lost too, GC skips the family, and no missing row is ever added. They now ask about those in which a read has failed.

## A server that nobody can reach

The leader pings each server every six heartbeats. Counting a failure as down was rejected: one leader with a bad link would
stop all uploads. The server is reported, is not current, and is the last choice for new replicas.

The first version kept "flapping until" as a time that starts at 0. Five tests failed, because the clock of `testing/synctest`
is negative.
