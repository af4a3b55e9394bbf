# wrappers-6: a partial member of a chained `zip://` URL is committed if its block raises an exception again that was being handled at its open

Status: fixed

Found by a tester, a model, that ran the same programs with this package and with that of v0.2.0. It breaks PY3.
With fsspec 2022.11 it is a regression of the fix of signals-3. With 2026.9, v0.2.0 has it too.

**Cause**, from reading. `_ArchiveMember.close` ignores the exception that was current at the open, also if `__exit__` has received it.

**Fix.** An exception that `__exit__` has received is always a failure. A plain `fsspec.open` had the same bug, and shares the fix.

**Test.** `test_exception_that_is_raised_again_in_the_block_commits_nothing` was seen to fail without the fix. The script passes.

After this fix, a new tester, a model, saw the repeated exception abort the archive, and a member that a `finally` clause wrote still
commit.
