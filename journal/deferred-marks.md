# Marking new versions, and deferring the purges of large families

**Problem.** A cycle marked every version of a changed family, so one patch among 500,000 versions read 500,000 tree nodes. The catalog also scanned those rows three times on the leader,
and once on every follower.

## The two rules that were modelled

The model has patches, slices, merges, clones, false bases, skipped families, lost results and replicas that lag or join, and an oracle of reachability. It has no shards, pins or restores.

| distinct nodes that one cycle reads | whole family | a purged version's relatives | new versions only |
| --- | --- | --- | --- |
| 100 commits beside 100,000 clones | 379,180 | 1,507 | 470 |
| 1,000 commits on a chain of a million | 3,775,082 | 7,564 | 3,774 |
| 10,000 commits of `studio`, and 460,000 idle versions | 1,850,739 | 82,421 | 39,216 |

**Relatives was rejected,** although it passed 22 million exhaustive sequences. It read 2.6 times fewer nodes a day where deferring gives 3.4, and touched twice the rows. It frees live blocks if a client names a false base,
unless every tree is verified against its parent's.

**Deferred** changes no rule of the sweep. For a family that is not reported as marked, R10 tests only the transactions that closed since `S`, and every version with such a block was created since `S`.

## The threshold

It was added to the model before it was built: a purge waits only in a family with more than 0 to 3 older versions, in a set that a complete cycle turns into its own dirty rows. 40,000 random schedules with
178,000 deferrals freed no live block and leaked none.

| mutant | schedules of 3,000 that fail |
| --- | --- |
| a deferred family is reported as marked | 2,260 free a live block |
| a new version's clones are not marked | 73 free one |
| only the last cycle's versions are new | 47 free one |
| the set is dropped | 1,316 leak |
| only the complete cycle itself marks the set, and no later one with an earlier `S` | none: the model's last step is a complete cycle |

## The real code, with 10,000 seeds

The whole simulation is a weak check of the rule. 24 seeds had 38 deferrals, 10,000 would take 80 to 125 core-hours, repair refills a replica that alone has freed a block, and the daily full pass removes a leak before the deadline.

| option | verdict |
| --- | --- |
| Shorter settings in the whole simulation | Its workload, faults and oracles have hours built in, and consensus and the clients would still cost most |
| The collector's test cluster, on `testing/synctest` | A seed would not reproduce a schedule |
| **The namespace, the collector and the stores alone, on the simulation's scheduler** | `TestCollector`: 0.3 core-seconds a seed |

It has patches, clones, directory clones, restores, `purge`, long transactions and the upgrade from level 2, under leader changes, power losses, lost and late messages and unreadable nodes. It has no slices, snapshots, pins or moves of partitions.

**All 10,000 seeds passed.** 7,363 of them deferred a family. 3,555 reached the state in which two cycles have left only deferred purges, and then lost all of that garbage without a full pass. The others had no garbage left at all.

| mutant of the production code | seeds of 200 that fail |
| --- | --- |
| none | 0 |
| a deferred family is reported as marked | 59 free a live block |
| only the versions since the previous cycle are new, not those since `S` | 124 free one |
| the first new version is left out | 80 free one |
| an `S` from before the upgrade has no new versions | 18 free one |
| a deferred family's new versions are not marked | 86 free one |
| a new version's clones are not marked | 32 free one |
| the last version is read at the plan, not at the start of the cycle | 1 frees one |
| the deferred set is dropped | 107 leak |
| eight cycles defer, not five | 11 leak |
| only the complete cycle itself marks the set | 21 leak |
| small families are deferred too | 38 |

The last but one survived at first, as it had in the model: during the faults, a later purge of the family always hid it. The final check now makes one server miss the complete cycle.

## Decisions

- **The leader's plan names the deferred families.** Counting versions inside a command would stall the applier, and counting in each scan must give the same answer on two replicas. A wrong deferral only keeps garbage.
- **No setting is refused.** The design refused those under which six cycles exceed 24 hours. A cluster with such settings instead defers for fewer cycles, or not at all, so none has to change before an upgrade.
- **The cause is a byte after the dirty row's key.** One row for each family would need a read before each write, and a table for each cause three scans.

## The cost of the scans

In a profile at 6,000 commits a second, the scans took 0.4 cores on the leader and 0.5 on each follower, mostly to create an iterator for each family. They now share one iterator, at most two run at once, and the followers
take turns to confirm. A sweep plan has two frontiers of about 10,000 ranges, and 1,200 servers ask for it at once, so it is confirmed once, omits the frontier that a server has from the last plan, and is sent at 16 MB/s. The gains were not measured separately.
