# recorded-17: A divergent replica answers and can lead for hours

Status: open

Collected from the journal by a model.
Recorded in the project's journal and documents. The fixes of durability-1, -2, -3 and -8 remove one cause, keep a divergence from
spreading, and end it sooner when a command fails.

What remains was not attempted: a missing row, a counter or a row of v0.1.0 fails no checksum, so the replica answers until a
comparison reaches it. Checksums for counters need a feature level, and a missing row needs a second replica's answer to every
read.

Checking the whole state at each start would cover damage to a stopped replica, but takes about a minute for 15 GB, needs a second
replica at the same index, and misses a running one. `recorded-17_missing_row_reads_as_absent_path.sh` shows the wrong answer.
