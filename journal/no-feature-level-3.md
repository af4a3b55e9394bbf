# No feature level 3

The journals of backups-1, catalog-1, core-7, operations-14, recorded-11 and recorded-34 each said that a fix needs a new format.

A new cluster starts at the newest level, and a level refuses every program that lacks it. So level 3 would make new clusters refuse
clients of v0.2.0, and its fixes would reach an upgraded cluster only after it gives up going back. Optional fields in the backup file,
which earlier releases would ignore, were considered too, and count as a change of its format.

Most of the bugs did not need one. backups-1 can be decided from the existing format, recorded-11 and catalog-1 use separate files that
earlier releases never read, and core-7 was narrowed on the wire. operations-14 and recorded-34 stay open.
