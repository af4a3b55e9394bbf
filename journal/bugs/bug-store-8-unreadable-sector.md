# store-8: One unreadable sector in a segment's tail makes the whole store unusable

Status: fixed

The block layer tester, a model, made the last pages before a crash return `EIO`. The store did not open.

**Cause.** Any read error ended recovery.

**Fix.** Recovery reads a failed range page by page, and treats an unreadable page as invalid bytes, which are quarantined and
read again after each sweep. Over 2,048 such pages in one segment still fail the start.

**Test.** `TestUnreadablePageInTheTailIsQuarantined` failed without the fix. The script passes.

**Cost.** None.
