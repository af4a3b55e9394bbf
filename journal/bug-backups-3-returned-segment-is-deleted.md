# backups-3: A start deletes a segment that was absent during an index rebuild

Status: open

Found by a tester, a model. It shows on fd9302c too. It breaks B2 and B4.

Two of three stores were lost. The third started once without its index and without one segment. The segment was put back,
and the next start deleted it. It had the last copy of a file, which is readable if the index is deleted again first.

**Cause**, from reading. `recovery.replaySegments` takes any file that the index lacks, with an ID up to `LastSegment`, for an
empty segment whose unlinking a crash has undone. It neither reads the file nor logs the deletion. A segment that was not yet in
the durable index at a crash should have the same effect; that was not run.

**Test.** `test/bugs/testdata/backups/returned_segment_is_deleted.sh`. No fix was attempted.
