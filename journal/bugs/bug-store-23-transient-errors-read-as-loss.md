# store-23: An edit reports data loss after transient read errors on all three copies

Status: fixed

The lead, a model, saw seed 1303137 of ab063ef fail with "a report of data loss that no server removal explains". Nothing was lost.

**Cause.** One read of a block failed once on each of its three disks, so every copy became a suspect. A second read would have cleared them.
But an edit then called `DeriveRanges`, which answered "corrupt" for a suspect without reading it, and three rounds of that answer count as a loss.

**Fix.** `DeriveRanges` reads a suspect again, at the cost of one disk read. The only other shortcut, `OpenCached`, already falls back to a read.

**Test.** `TestDeriveRangesReadsASuspectAgain` fails without the fix. The seed passed on ab063ef with it.

A tester, a model, damaged one chunk of all three copies on real processes: as with fd9302c, `get` failed, and `put --force` of shifted content gave an intact file.
