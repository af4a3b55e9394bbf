# wrappers-12: with fsspec 2022.11, a file of `simplecache::` that is still open when its transaction ends is not part of it, so a close after an abort commits it

Status: open

Found by a tester, a model. A fixer, a model, reproduced it.

**Cause**, from reading. That release's cache forwards `transaction` to the wrapped file system, whose transaction does not track the cache's open files.

**Fix.** None was attempted.

**Test.** `test/bugs/testdata/wrappers/cached_close_after_abort_commits.sh` showed it, and its control passed.
