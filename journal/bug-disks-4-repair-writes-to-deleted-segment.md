# disks-4: repair wrote into a deleted active segment

Status: fixed

The disks tester, a model, deleted segment files that no read had opened.

**Cause.** The writer kept its descriptor of the active segment.

**Fix.** A fill first seals an active segment whose file is absent. A segment that another program replaces with a new file of the
same name is still not detected.

**Test.** `TestFillDoesNotAppendToAnUnlinkedSegment`. The script passes.

**Cost.** One `stat` of each active segment for each batch of repaired blocks.
