# writes-4: A job that is refused a lock makes the holder's save a conflict

Status: fixed

The tester of the fixes, a model, found this regression from [the list of locked
writes](bug-recorded-4-truncation-before-lock.md). The refused job's truncation kept the holder's later writes, so its
version was not empty, and the holder merged only into an empty one. It also merges if the list shows no write since its
base.

`testHolderAroundTruncation` failed on the code without the fix, and passes with it. Its script passes. Cost: none.

Four competing loops still left conflict copies. A refused job's draft was no longer empty after its first rebase, so a
second one was a conflict. A draft without writes of its own counts as empty.

After that, in 6,000 attempts of those loops on a loaded 8-core VM, 4 requests failed with `EBUSY` and 1 left a
conflict copy. We first blamed a grant between another waiter's open and its request. A log then showed that the previous
holder's close commits such a waiter's truncation. An attempt to leave that draft uncommitted gave more than 10 conflict
copies in 3,000 attempts, so we removed it.

That truncation was not marked as preceding a lock, because its job had requested none yet. An `O_TRUNC` now counts as such while
its mount holds the whole file. `testReleaseBeforeWaitersRequest` failed without that, and passes with it. The script failed in 3 of
3 runs before, and passed in 4 of 4 (9,600 attempts) after. Cost: none.

A new tester, a model, saw no conflict copy in 547 attempts on three mounts or in 80 random orders of three jobs, but one `flock` call in each gave `EBUSY`, the latter by quotas-6.
