# backups-8: A store notices that its active segment was removed, and does not repair the blocks

Status: fixed

Found by a tester, a model, in a test of the fix of [disks-5](bug-disks-5-replaced-segment.md). It shows on fd9302c too. It breaks
D3 and D6.

The active segment was removed on three running servers in turn, 32 s apart, with one upload after each removal. The status was
healthy before each next step, and a file was lost. If `verify --data` reads the blocks after each removal, they are repaired.

**Cause**, from reading. `writeLog.prepareSegment` detects the removal, and closes the last descriptor of the file. It neither
copies the records, as after a scrub, nor makes their rows suspects, nor logs anything. They count as intact until their next read
or scrub, up to 14 days later.

The result is the same if the segments are truncated while the server is stopped: a start compares no length with the index.

**Test.** `test/bugs/testdata/backups/removed_active_segment_is_not_repaired.sh`.

**Fix**, by the block store's developer, a model. The write hands the segment to the reclaimer, which runs at each poll. It reads all of the segment's rows, copies the readable
records, and makes suspects of the others. A start compares the length of each segment's file with the end of its last live record, and checks the rows of a
shorter one. `TestBlocksOfARemovedActiveSegmentAreMissingAfterTheNextPut` and `TestStartDetectsAShortenedSegment` failed without the fixes, and the script passes.

**Cost.** One `stat` for each segment at a start.
