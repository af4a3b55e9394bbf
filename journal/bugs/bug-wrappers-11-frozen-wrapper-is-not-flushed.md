# wrappers-11: after `gc.freeze()`, a Python transaction commits an open file without the text that its `io.TextIOWrapper` has buffered

Status: open

Found by a tester, a model. A fixer, a model, reproduced it.

**Cause**, from reading. It remains of scripts-22. `flush_wrappers` uses `gc.get_referrers`, which omits frozen objects.

**Fix.** None was attempted.

**Test.** `test/bugs/testdata/wrappers/frozen_wrapper_is_not_flushed.sh` showed it, and its control passed.
