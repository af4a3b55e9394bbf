# recorded-9: Scrubs miss disk damage under cached pages

Status: fixed

A model found it in a review of assumptions. It was not reproduced on a damaged disk.

**Cause.** Scrubs, the check before a release, and recovery read through the page cache, which after a failed sync can also hold
pages that were never written.

**Fix.** All three evict their range first.

**Test.** `TestScrubReadsTheDiskAndNotThePageCache` failed without the fix. No test covers recovery after a failed sync, which
needs a device that fails writes. There is no script.

**Cost.** A scrubbed segment is read from the disk even if it was cached.
