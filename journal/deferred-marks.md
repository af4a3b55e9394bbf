# Marking only what a write added, and deferring the purges of large families

**The problem.** A cycle marked every version of a changed family. One patch among 500,000 versions read 500,000 tree nodes, which at full size is about 6% of all seeks.

**The rule** is in [the manual](../docs/internals/garbage-collection.md#what-a-cycle-marks). After a write, the sweep tests only the blocks of the transactions that closed since `S`, and every version that has such a block
got its number since `S`. So a commit must number its versions no earlier than the entry that closes its transaction, or else mark their families whole. No client's claim of a base is trusted.

## Options

A bounded model compared two rules on patches, slices, merges, clones, false bases, skipped families, lost results and two replicas that lag. Its oracle computes reachability. It has no shards, pins or restores.

| nodes that one cycle reads, in the model | whole families | only a purged version's relatives | only new versions |
| --- | --- | --- | --- |
| 100 commits among 100,000 clones | 379,180 | 1,507 | 470 |
| the same, and their template is purged | 378,228 | 378,229 | 454 |
| 1,000 commits on a chain of a million | 3,775,082 | 7,564 | 3,774 |
| `studio`, 10,000 commits | 113,911 | 82,378 | 39,300 |
| `studio` with 460,000 idle versions | 1,850,739 | 82,421 | 39,216 |

**Rejected: marking a purged version's relatives.** It passed 22 million exhaustive sequences, but read only 2.6 times fewer nodes a day where deferring reads 3.4 times fewer, and touched twice the rows.
It frees live data if a client names a false base, unless every tree is verified against its parent's. Transaction IDs are no birth times to prune by.

## Checks

- The model got the threshold, the table of deferred families, and its conversion to dirty rows. **That came after the code, not before it.** 100,000 random schedules had no violation. Four mutants were each detected: omitting
  the clones, marking since the previous cycle instead of `S`, forgetting the table, and using only the cycle's own converted rows.
- The model first reported a leak, at its 19,138th schedule. A replica that misses a complete cycle gets the purges *of that cycle* deferred again, and so frees them at the next complete one. That is a delay of up to five cycles
  from its return. The model's test of convergence now allows it.
- On real processes, a cycle after one patch fetched 1 node with 1,500 versions, and 1 with 15,000.
- The simulation draws a threshold of 3, 20 or 1,000 versions, so its seeds defer.

The full-size run's deadline for garbage rose from 120 to 227 s with this. That is 24 hours on the scale of its settings; the 120 s had no derivation.
