# Records that fail a read

One `EIO` from `pread` erased an intact last copy: the row became `missing`, which made its extent dead, and the next
reclamation punched it.

| option | result |
| --- | --- |
| Retry the read a few times, then erase | Rejected. A controller reset or a bad cable outlasts any retry that a client can wait for |
| A new row value with a location and a flag | Rejected. v0.1.0 takes an unknown value length for a damaged index, so the fix would wait for `upgrade finalize` |
| Keep the row, and the flag only in memory | Rejected. After a crash a damaged copy would count as intact, and could justify a release |
| Keep the row, and store the flag under a prefix that v0.1.0 never reads | Chosen. The flag repeats the row, so it is void if v0.1.0 has replaced that row |

A search for everything that frees bytes after a failed read found four more paths:

- **Compaction** dropped an unreadable record and unlinked its segment. It now leaves such a segment in place.
- **Release.** A former member listed its unreadable block as missing, so the members confirmed that they needed nothing from
  it. It now lists a suspect, which they try to copy. On the wire `is_missing` stays false, so a v0.1.0 member does not confirm either.
  The cost: such a drain ends only when the block is read or deleted, or the server is stopped and removed.
- **Replay and rebuild** made a record with a checksum mismatch dead space. Gaps are now read twice, and a durable record with
  an intact header becomes a suspect. Making every such record a suspect was rejected: a torn write would raise
  `blocks_unavailable` after each power loss. The rest is [quarantined](#quarantine).
- **The page cache** would return the same wrong bytes to each retry, so a failed read evicts its range.

A damaged index and the spool are still deleted, because both are derived.

## Quarantine

At first, two failed reads still discarded a record of the last unflushed group, one with an unreadable header, and in a rebuild
one with a page of zeros. All three may have been acknowledged.

| option | result |
| --- | --- |
| Tell a torn write by its sectors of zeros | Rejected. Blocks contain zeros, and a faulty controller can return them |
| A suspect that does not count as missing until its transaction closes | Rejected. Without a header there is no key |
| Keep every gap of a replay allocated, and scan it again after each sweep | Chosen. It needs no guess about the cause |

A sweep adds a missing row for each committed block that has none. So the gaps are freed when no replica has a missing row or a
skipped family, two cycles after the first sweep, and no readable header in them belongs to an open transaction. The cost is at
most one group and 1 MiB of zeros for each crash, and two segments that are not compacted meanwhile. A clean stop now seals the
segments, so it costs nothing.

Two cases remain. A record is freed if its header stays unreadable, and its transaction open, for three cycles; a sync has by then copied it
from any peer that has it. And a rebuild takes a gap for a hole if all its whole pages read as zeros, on a third read.

## Simulation

The fault makes each read of one disk fail once, by `EIO` or a flipped bit, and counts as no damage. With the fix reverted, so
that a failed read makes a missing row, seeds 1 to 4 passed, and seeds 5 and 6 broke promise 1 within 31 virtual minutes: **5 seeds**
to the first failure. Both pass with the fix.

With the fix, 24 of seeds 1 to 26 passed, on three successive commits. Seeds 14 and 21 were stopped after two minutes on an
overloaded machine, while still advancing: failed uploads leave thousands of rows, which the oracle lists again after each change.

Reads and hole punches can hang in the simulation. Writes cannot: their waiters block on a channel that the scheduler does not see.

## Reusing a block by its digest

A write with the base's content kept the base's pointer, so uploading a good file over a damaged one repaired nothing.
Asking the servers' indexes would be cheapest, but misses damage that no read has found yet. A writer now has one server
verify each block and tree node that it reuses, and uploads it if none does. That costs one disk read for each unchanged block
that is written again, in place of none; an upload would cost three writes. The time was not measured. Nodes need the check too,
because a mount keeps a lost node in its cache.
