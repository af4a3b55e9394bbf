# Restoring the catalog

**Problem.** A backup is older than the block servers and clients that keep running. They hold block IDs, generations, swept
cycles, map versions and revisions that the backup does not know, and they refuse or ignore lower ones.

## Choosing the new numbers

| option | result |
| --- | --- |
| Ask the stores for their highest values, and add 1 | Rejected. No store knows the highest version or lease, and servers that joined later are not in the backup |
| Add a constant | Rejected. Restoring one backup twice issues the same IDs twice, and a second attempt is likely in a disaster |
| Add a rate times the backup's age | Rejected. A wrong clock would break R1 |
| Add one stride for each era, with the era read from the stores' revisions | Chosen. Any one store that has heard from the last catalog is enough |

The count of strides is a difference of eras, not of revisions. With revisions, restoring an old backup and then a newer one would give
one stride both times, and the two ranges would overlap.

A store's revision used to become durable only with its next sweep, and GC is paused after a restore. A power loss would have
made the stores forget the era. They now sync it once when it changes. `TestRestoringOneBackupTwiceReusesNoID` kills them in between.

## Partitions created after the backup

Partition IDs index arrays, so that counter cannot skip. Leaving the later partitions out of the map would leak them: mark results
go only to stores in a route. They would also hold the oldest swept cycle back forever. The controller therefore adopts reported
partitions beyond the end of the map, with their holders as members, before it creates any. Adopting them with no members and
letting repair fill them would copy garbage three more times.

If every holder of the last partitions stays down while new ones are created, a partition ID is used again. That is harmless: block
IDs also contain a transaction, and the new partition's generation is in the new era.

## Releases

With a backup older than a sweep, two replicas can regard a referenced block as dead while a third still has it, and R13 would let
the third drop it. A cluster-wide flag, cleared when the reachable workers have swept, would ignore unreachable members and accept
confirmations made before the sweep. Instead each confirmation carries the oldest swept cycle among its listings, and the leader
requires one of the current era. Members with a former member sync again after each sweep.

## The release gate

With backups only at a fixed interval, a daily backup would have broken the 24-hour promise. A cycle that waits now triggers a backup.

## Old replicas

A restored group started at term 1, so a disk of the lost group that reappeared would have had the highest log end under R14 and
replaced the restored state. The first term is now the restored revision.

## Mistakes made on purpose

The rejected options above were rejected by reasoning, and not built. These four were made together in one build, and each failed its test.

| mistake | test in `test/operations` | failure |
| --- | --- | --- |
| The stores do not sync a new era | `TestRestoringOneBackupTwiceReusesNoID` | version 1099511627778 was issued twice |
| A release does not wait for a full pass | `TestRestoreOfAnOldBackupKeepsTheLastCopy` | the last holder was released |
| A cycle does not wait for a backup | `TestScheduledBackupsGateGarbageCollection` | no cycle was held back |
| The restored group starts at term 1 | `TestRestoreRefusesBadInputAndKeepsOldDisksOut` | the cluster did not become healthy |

## A backup without a leader

A rebooted survivor has applied only up to its last sync, which can be 32 MiB of log earlier, so its state alone is a poor backup.
Applying the rest would change the only evidence. The backup therefore carries those entries, and the restore applies them.
