# recorded-26: `partitions_lost` after a restore or `trust-disk`

Status: not a bug

Collected from the journal by a model.
It was recorded with [a CI failure](../strict-ci.md) and in the backup guide. It was judged by reading, and not reproduced again.

The alert says that no running store has a copy of some partitions, and that is true in both recorded cases. A partition that moved
after the backup has its copies on servers that are not running, and the alert ends when one starts. A partition that no store had
created yet has no copy either. Its members cannot tell the two cases apart, so silence would hide the first. The alert's remedy and
[its description](../../docs/internals/placement.md#health) say that the next GC cycle determines whether the partitions held blocks.
