# The Raft log and the pacing of batches

## Problem

Every commit waits for a log fsync on two replicas, which share their disk with block servers in a development cluster.
The log must also work on a full disk, and tell a torn write from lost data.

## Layout

A group of writes is one record and one `fdatasync` into a zero-filled or recycled 4 MiB segment. Overwriting changes no
file system metadata, and the spare segments double as the space reserve. We did not time a growing file against it.

Each record repeats the hard state and a sequence number. Corruption then needs no case of its own: a gap in the sequence
discards the entries before it, which matters only if the state machine has not applied them. The restart marker catches
the loss of the last record, which otherwise looks like a torn write.

## What the crash test found

The test ends 9,000 process runs at a random disk operation, with transient `ENOSPC` throughout. Both faults were in the
retry of a write whose directory sync had failed:

1. The retry began a second segment, and a crash kept only the second name. The gap discarded acknowledged entries.
2. The retry wrote a marker with a sequence number that was not durable, so an intact disk looked stale. Our first guess
   was that a second torn write had completed a torn record. The fix for that changed nothing, and we removed it.

Dropping the record's fsync, the sync of a new segment's name, or either sync in `Open` fails that test. Dropping the
directory sync before recycling survived it, and now has its own test. Dropping the one after recycling still survives:
it guards against one file with two names, which the simulated disk does not model.

## Pacing

The first version kept at most two batches uncommitted, on the guess that one in an fsync and one on its way is ideal.
In the simulation, throughput fell to 85% with one follower slow. The cause was general: clients split into three groups
that each took an fsync of their own, so a commit waited for three.

Three replicas in one process over loopback TCP, on an 8-core VM shared with other work; medians of three alternating
runs, with the range of the rate:

| start the next batch | 16 clients, per second | 256 clients, per second | CPU per command at 256 |
| --- | --- | --- | --- |
| when none is uncommitted | 9,900 (9,200 to 10,600) | 76,000 (45,000 to 80,000) | 48 µs |
| when at most one is uncommitted | 11,600 (10,400 to 12,000) | 71,000 (55,000 to 77,000) | 53 µs |
| at once | 15,200 (12,700 to 15,400) | 73,000 (49,000 to 76,000) | 65 µs |
| when the leader's log is idle (chosen) | 12,700 (12,000 to 13,600) | 74,000 (62,000 to 78,000) | 55 µs |

Sending at once is 20% faster with few clients, and costs 18% more CPU with many. We chose the last row because we
expect CPU to limit a loaded cluster, and because commands that wait behind a stalled disk are then never appended: they
are refused instead of getting an unknown outcome. Each variant is one condition in `flushProposals`.
