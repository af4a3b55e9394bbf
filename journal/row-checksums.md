# A damaged catalog row

## Problem

One flipped bit in a follower's row gave a client a wrong file size. Its next edit truncated the file on every replica, before
the periodic comparison of states reached that row.

## Decision

A commit carries a checksum of its base's root, which the catalog compares with the row that it has already read. That protects
rows from v0.1.0 too, but not readers. So each row also begins with a CRC32C, six bytes encoded as an unknown protobuf field.
Rows need no migration. Counters have no checksum.

| on a mismatch | result |
| --- | --- |
| Panic | The replica fails at every replay until an operator empties it |
| Fail the command and continue | A leader would acknowledge commits that the majority refuses |
| Stop answering, and replace the state as after a lost comparison (chosen) | Needs no operator |

The last would empty every replica if they shared the damage, so snapshots and backups refuse to copy a damaged row. A single
replica only fails the requests that read it.

Passing the key to `hash/crc32` made every key escape to the heap, so the key is hashed by a loop over the table.
