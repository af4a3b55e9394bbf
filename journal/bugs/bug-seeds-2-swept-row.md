# seeds-2: A store had a row that a cycle had freed

Status: not a bug

Seen once by the catalog's developer, a model: `TestCampaign` seed 5 violated R11 in a working tree whose commit was not recorded.
It is not diagnosed. Seeds 700001 to 700400 did not show it on f321e47, but other schedules are no fix. Time ran out.

The lead saw R11 violated again with seed 800200 on d2eca42.

On d2eca42, seed 800200 violates R11.

**Diagnosis**, by the block store's developer, a model, from a replay on d2eca42 with the block's row logged on every store. All four
holders freed the block in a cycle of era 1. `server-1` then lost its index, and its rebuild restored the row. After three
`trust-disk` commands, the full pass of era 4 skipped the block's family, and `server-5` copied the row from `server-1`.

R11 allows that, and safety requires it. The catalog of a new era may reference blocks that an earlier era has freed, so its full pass
replaces the tombstone, and for a skipped family it cannot tell which blocks those are. The copy is garbage until a cycle marks the family.
The oracle had kept the replica's record of the freed block across the era.

**Change to the oracle.** When a replica's swept cycle enters a new era, it forgets what that replica has freed of the families that the sweep
skipped, and nothing else. A row that remains after a sweep covers the family still fails the run. With that change alone, the seed passes on
d2eca42, with the same trace up to the copy, and the block is freed again. The run with seed 5 cannot be replayed, so its cause is unknown.

**Review**, by a second reader, a model, from reading. The old form was wrong: a store discards the frontiers of an earlier era, as repair-2
requires. The new form exempts only skipped families at a change of era, and is otherwise as strict.
