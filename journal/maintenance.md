# Maintenance, and control of repair

**Problem.** Nothing told an operator whether a rack could stop. A restart that outlasted `repair_delay` copied the whole rack, and copying could be neither seen nor slowed.

## Maintenance

| question | choice | rejected |
| --- | --- | --- |
| What is stored | The end epoch for each node's name, in one row that is absent without maintenance | A row for a rack: `--end` for one of its servers would have no meaning. A wall time: a step of the clock would start the repair of a rack |
| When it is safe | Each partition of those servers has a complete copy on a server that is not in maintenance and has answered a ping sent after the request; uploads fit without them; a majority of current voters answers a ping | `healthy`: among 7,200 disks it is rarely true, and a server that was just killed counts as up ([upload-reserve.md](upload-reserve.md#last-copies)) |
| Uploads | Partitions with a member in maintenance are offered only while no other is writable | Refusing puts on the server: it would turn another server's failure into refused uploads while this one still runs |
| Leadership | The replicas in maintenance join the list of unfit ones that the link checks already hand to consensus | A method of its own would not stop the replica from winning a later election |
| A catalog replica's rack | It is in its `node.toml`, and each node sends its labels once at its start | Raft's membership: a change of label would be a change of configuration |

A server that is down already is not checked, so its repair can be postponed after the fact. A cluster that is full is not refused for its uploads, because its
servers may have to stop for new disks. An idle leader pays one read of an absent row for each heartbeat or summary, and a request pings every server once.

The level-2 log cannot hold a window, so the upgrade from v0.3.0 still goes node by node. A server of v0.3.0 is never ready with a failed store, but that does not stop the loop,
which waits only for the new release: `TestUpgradePastAFailedDiskUnderLoad`.

## Pause and limit

The limit is that of the whole cluster, as `bytes_per_s` is: a limit for each store would mean 384 times as much for one lost machine. The leader divides it among the
stores that are filling. That share changes with every partition that finishes, so it is not part of the view, whose changes cost 1,200 heartbeats; it rides on the
heartbeats that a filling store sends anyway. A limited step asks for a quarter of a second's bytes, or one block. Whole steps of 4 to 16 MiB for each store would have
finished a small repair before the limit applied.

A block with one copy left is exempt from both. A waiting copy gives up the store's turn, so that such a block never queues behind a paused one.

The bytes left come from the reports that the status already scans. The rate comes from a counter in each partition's report, because a partition can be copied between
two heartbeats without any report of missing blocks. Rebalancing plans only a few moves at a time, so its remainder is estimated from the loads: within 20% in
`TestDrainsAndRebalancingReportTheirRemainingBytes`. The time left is bytes over the rate of the last 5 s, and so too short near the end, when few disks still work.

## At 95% full

`TestClusterThatIs95PercentFullLosesAMachineWhileATenthIsDeleted` fills 12 stores of 64 MiB. **Wrong guess:** that `used_bytes` could reach 95% of `capacity_bytes` there. A
store that small keeps a sixteenth for compaction, so the test counts 95% of the rest; a 20 TB disk keeps 0.4%. The repair stops at the upload reserve with
`partitions_without_replacement`, and finishes in the space that the deletion returns, while `studio` has no failed request.
