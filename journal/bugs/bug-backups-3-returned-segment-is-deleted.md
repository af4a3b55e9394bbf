# backups-3: A start deletes a segment that was absent during an index rebuild

Status: fixed

Found by a tester, a model. It shows on fd9302c too. It breaks B2 and B4.

Two of three stores were lost. The third started once without its index and without one segment. The segment was put back,
and the next start deleted it. It had the last copy of a file, which is readable if the index is deleted again first.

**Cause**, from reading. `recovery.replaySegments` takes any file that the index lacks, with an ID up to `LastSegment`, for an
empty segment whose unlinking a crash has undone. It neither reads the file nor logs the deletion. A segment that was not yet in
the durable index at a crash should have the same effect; that was not run.

**Test.** `test/bugs/testdata/backups/returned_segment_is_deleted.sh`.

**Fix**, by the block store's developer, a model. A segment's removal is now synced before the index forgets it, so no crash brings the file back. A start that finds a segment which
the index has passed over rebuilds the index, and deletes nothing. `TestSegmentThatReturnsAfterARebuildIsIndexed` failed without the fix, and the script passes.

**Cost.** One directory sync for each removed segment. If a power loss undoes a removal by an earlier release, the next start rebuilds the index.
