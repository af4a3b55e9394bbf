# disks-4: repair wrote into a deleted active segment

Status: fixed

The disks tester, a model, deleted segment files that no read had opened.

**Cause.** The writer kept its descriptor of the active segment.

**Fix.** A fill first seals an active segment whose file is absent. A segment that another program replaces with a new file of the
same name is [disks-5](bug-disks-5-replaced-segment.md).

**Test.** `TestFillDoesNotAppendToAnUnlinkedSegment`. The script passes.

**Cost.** One `stat` of each active segment for each batch of repaired blocks.

On f321e47, which lacks the fix, the test failed: the block was unreadable after the restart.
