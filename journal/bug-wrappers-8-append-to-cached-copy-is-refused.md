# wrappers-8: with fsspec 2023.12 to 2025.3, `simplecache::` and `filecache::` refuse an append to a file that they have cached

Status: open

Found by a tester, a model, that ran the same programs with this package and with that of v0.2.0. It breaks U8.
It is a regression of the fix of calls-32: v0.2.0 commits the complete file.

**Cause**, from reading. These releases do not download a file for an append, but do append to a cached copy. The upload treats every append
as mode `x`.

**Test.** `test/bugs/testdata/wrappers/append_to_cached_copy_is_refused.sh` showed it, and its control passed.
