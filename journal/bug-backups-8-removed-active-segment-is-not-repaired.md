# backups-8: A store notices that its active segment was removed, and does not repair the blocks

Status: open

Found by a tester, a model, in a test of the fix of [disks-5](bug-disks-5-replaced-segment.md). It shows on fd9302c too. It breaks
D3 and D6.

The active segment was removed on three running servers in turn, 32 s apart, with one upload after each removal. The status was
healthy before each next step, and a file was lost. If `verify --data` reads the blocks after each removal, they are repaired.

**Cause**, from reading. `writeLog.prepareSegment` detects the removal, and closes the last descriptor of the file. It neither
copies the records, as after a scrub, nor makes their rows suspects, nor logs anything. They count as intact until their next read
or scrub, up to 14 days later.

The result is the same if the segments are truncated while the server is stopped: a start compares no length with the index.

**Test.** `test/bugs/testdata/backups/removed_active_segment_is_not_repaired.sh`. No fix was attempted.
