# core-3: Deleted segment files count as intact copies until a restart

Status: fixed

The core tester, a model, deleted the segments of three running servers in turn.

**Cause.** Reads and scrubs used cached descriptors.

**Fix.** Scrubs and checks test that the file exists. If it does not, a check fails, and the store copies the records from the
open file to a new segment. Closing the file and relying on repair was rejected, because it may have the last copy.

**Test.** `TestRecordsOfAnUnlinkedSegmentAreCopied` failed without the fix. The script passes.

**Cost.** One `stat` for each checked block.
