# recorded-17: A divergent replica answers and can lead for hours

Status: open

Collected from the journal by a model.
Recorded in the project's journal and documents. The fixes of durability-1, -2, -3 and -8 remove one cause, keep a divergence from
spreading, and end it sooner when a command fails.

What remains: a missing row, a counter or a row of v0.1.0 fails no checksum, so the replica answers until a
comparison reaches it. Checksums for counters need a feature level, and a missing row needs a second replica's answer to every
read.

Checking the whole state at each start would cover damage to a stopped replica, but takes about a minute for 15 GB, needs a second
replica at the same index, and misses a running one. `recorded-17_missing_row_reads_as_absent_path.sh` shows the wrong answer.

**Attempt.** A prototype refused lookups, listings and commits until the leader had compared its whole state, and while it was disputed.
It passed the script, because the catalog waited. It was undone. With an empty catalog, the first commit after the leader was killed took
2.7 to 2.9 s, against 0.56 to 0.63 s for v0.2.0 (three runs each, on a busy 32-core VM), which breaks O1. That wait is one pass, so it grows
with the state. One divergent follower also stops a majority of two, and damage after the pass is still served until the next one.
Only a second replica's result for every request would close the bug, and a catalog of one replica has none.

**Considered again for level 3, and not built.** No format proves a row's absence to one replica cheaply. A hash tree over the keys would, at a path of hashes for each lookup and each
write, on the paths that are furthest from their targets. A chain of each row to its successor needs a seek for each miss and a second write for each insertion. Checksums for the
counters would cover under 100 bytes of a state of gigabytes, and add a CRC to each of the several that a commit reads or writes.
