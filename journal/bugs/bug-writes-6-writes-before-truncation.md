# writes-6: `O_TRUNC` before a lock keeps bytes that were written before the truncation

Status: fixed

The tester of the fixes, a model, found that [the list of locked writes](bug-recorded-4-truncation-before-lock.md) had
one time for each commit. A draft records the time of each write and of each change of size, in a bounded number of
periods.

`testHolderAroundTruncation` failed on the code without the fix, and passes with it. Its script passes. Cost: none.
