# Finalizing an upgrade

## Problem

v0.1.0 sends no release number, hashes raw rows, and panics on an unknown command. So the new release may store nothing
about its peers before finalizing, yet finalizing must know every node and client, also after a change of leader.

## Who runs what

| option | result |
| --- | --- |
| Raise the protocol version | Rejected: v0.1.0 requires equal versions. It ignores new fields of the hello, so the release goes there |
| A release in each lease row and server row | Rejected: a v0.1.0 replica would hash other bytes and be quarantined |
| The leader lists the old peers that it has heard from | Rejected: a new leader has heard from nobody, and would finalize |
| The leader lists the replicated leases and nodes, and needs evidence for each | Chosen |

Nodes are asked when the command runs, because any node can go back. For leases the leader remembers the hello of the last
renewal. A lease belongs to one process, so that is never outdated, and a lease without it blocks. With the default `lease_ttl` a
renewal comes every 5 minutes, and a rolling upgrade always changes the leader. So below the newest level a client renews every 3 s
plus 10 ms per lease, which adds fewer than 100 renewals a second at any size. A dead client blocks until its lease expires.

## Refusing the old release

The transport checks each request, so open connections are covered. On disk, the level is the format version that v0.1.0 already
checks: the state's header, the snapshot stream (and so a backup), and `STORE`. Two cases were not in the first plan:

- The state has no write-ahead log and is not flushed on exit. A replica that stops soon after finalizing would still have version 1,
  and v0.1.0 would open it and panic in the log. The batch that raises the level is therefore flushed.
- Restoring a v0.1.0 backup after finalizing gave a catalog at level 1 over stores at level 2. A restore now takes the stores' level.

## Ambiguous durations

`retention=1M` is parsed when its log entry is applied, so a stricter parser would make replicas diverge. The check runs before
the proposal, and also in the command, for a v0.1.0 leader.
