# recorded-27: An abandoned cycle hides skipped families from `status`

Status: fixed

A model found it by reading the code.

**Cause.** The status read the newest marked cycle, and an abandoned one has no row.

**Fix.** It reads the newest marked cycle that has one.

**Test.** `TestAbandonedCycleDoesNotHideSkippedFamilies` failed without the fix. There is no script.

**Cost.** None.
